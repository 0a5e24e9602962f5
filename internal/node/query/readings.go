package query

import (
	"context"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// reading is the writes of which a selection has had every row, on its keys and between two times.
type reading struct {
	keys       extent.Ranges
	minT, maxT int64
	read       extent.ByDay
	// arrived is the further writes of which it may have had some.
	arrived extent.ByDay
}

func (req Request) reading(read extent.ByDay) *reading {
	return &reading{req.keys(), req.MinTime, req.MaxTime, read, nil}
}

func (req Request) keys() extent.Ranges { return req.selection().Keys().Subtract(req.skip) }

// unread returns the others of some writes, on its keys and days.
func (r *reading) unread(writes extent.ByDay) extent.ByDay {
	return writes.Since(extent.DayOf(r.minT)).Before(extent.DayOf(r.maxT) + 1).ClipTo(r.keys).Subtract(r.read)
}

// readings has all that went into a result which may be cached. That may in turn go into an outer one.
type readings struct {
	outer *readings

	mu  sync.Mutex
	all []*reading
}

type readingsKey struct{}

// withReadings returns a context whose selections are noted.
func withReadings(ctx context.Context) (context.Context, *readings) {
	outer, _ := ctx.Value(readingsKey{}).(*readings)
	own := &readings{outer: outer}
	return context.WithValue(ctx, readingsKey{}, own), own
}

func (rs *readings) add(r *reading) {
	for ; rs != nil; rs = rs.outer {
		rs.mu.Lock()
		rs.all = append(rs.all, r)
		rs.mu.Unlock()
	}
}

// writes returns those of which any reading may have had a row.
func (rs *readings) writes() extent.ByDay {
	var all []extent.ByDay
	for _, r := range rs.all {
		all = append(all, r.read, r.arrived)
	}
	return extent.UnionByDay(all...)
}

// run is runVisible, and adds what it has read to the context's readings. The rows of a failed selection are in no result.
func (r *Reader) run(ctx context.Context, req Request, sel *scan.Selection, width int, deliver func(*scan.Page) error) (Gaps, error) {
	noted, _ := ctx.Value(readingsKey{}).(*readings)
	if noted == nil || req.owed != nil {
		return r.runVisible(ctx, req, sel, width, deliver)
	}
	var mu sync.Mutex
	own, exact := req.reading(nil), *sel
	exact.Arrivals = true
	gaps, err := r.runVisible(ctx, req, &exact, width, func(p *scan.Page) error {
		mu.Lock()
		own.read = extent.UnionByDay(own.read, p.Read.Clip(extent.UpTo(p.Last)))
		own.keys = own.keys.Subtract(p.Postponed)
		own.arrived = extent.UnionByDay(own.arrived, p.Arrived)
		mu.Unlock()
		return deliver(p)
	})
	if err == nil {
		noted.add(own)
	}
	return gaps, err
}
