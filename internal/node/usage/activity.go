package usage

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// maxTallied bounds the series that a count holds at once.
const maxTallied = 1 << 16

// tally counts the recent rows of one range of keys. A series may be in several parts and heads, and a row too.
type tally struct {
	// Series are active if they have a row from activeFrom on. Rows give the rate if they are after rateFrom, up to now.
	activeFrom, rateFrom, now int64
	series                    map[seriesID]*rows.Samples
	read                      rows.Samples
	// tenant is that of the last series.
	tenant string
	// keys shrink while they have too many series.
	keys extent.Range
	// counted is the writes that have been read.
	counted extent.ByDay
	giveWay func()
}

type seriesID struct {
	tenant string
	key    extent.Key
}

func (c *Counter) countActivity(ctx context.Context, req *request) (_ *Totals, err error) {
	totals, from := Totals{}, req.Now-activeFor.Milliseconds()
	var owed extent.ByDay
	if req.Whole {
		if owed, err = c.owed(ctx, req.Keys, from); err != nil {
			return nil, err
		}
	}
	for left := req.Keys; len(left) > 0; {
		t := &tally{
			activeFrom: from, rateFrom: req.Now - rateSpan.Milliseconds(), now: req.Now,
			series: map[seriesID]*rows.Samples{}, keys: left[0], giveWay: c.giveWay,
		}
		if err := t.count(ctx, c.store, t.keys); err != nil {
			return nil, err
		}
		left, owed = left.Subtract(extent.Ranges{t.keys}), owed.Subtract(t.counted.Clip(t.keys))
		recentRows := map[string]int{}
		for id, recent := range t.series {
			totals.add(id.tenant, Usage{ActiveSeries: 1})
			recentRows[id.tenant] += recent.Len()
		}
		for name, n := range recentRows {
			totals.add(name, Usage{RowsPerSecond: float64(n) / rateSpan.Seconds()})
		}
	}
	if len(owed) > 0 {
		return nil, errLacksRows
	}
	return &totals, nil
}

func (t *tally) count(ctx context.Context, s *store.Store, keys extent.Range) error {
	snapshot := s.Snapshot(keys, extent.DayOf(t.activeFrom), extent.MaxDay)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		var read []extent.Extent
		for _, p := range day.Parts {
			read = append(read, p.Extent.Clip(keys))
			if err := t.countPart(ctx, p, keys); err != nil {
				s.Fail(ctx, p, err)
				return err
			}
		}
		for _, h := range day.Heads {
			read = append(read, h.Extent)
			for _, series := range h.HandlesIn(t.keys) {
				if t.keys.Last.Less(series.Key) {
					break
				}
				h.Read(series, t.activeFrom, math.MaxInt64, &t.read)
				t.note(series.Tenant(), series.Key)
			}
		}
		t.counted = t.counted.With(day.Day, extent.UnionAll(read...))
	}
	return ctx.Err()
}

func (t *tally) countPart(ctx context.Context, p *store.Part, keys extent.Range) error {
	if p.MaxTime < t.activeFrom || ctx.Err() != nil {
		return nil
	}
	reader, err := p.Reader(ctx)
	if err != nil {
		return err
	}
	live := p.Extent.Keys().Intersect(extent.Ranges{keys})
	var blocks []part.Block
	for _, b := range reader.Footer().BlocksIn(keys) {
		if b.During(t.activeFrom, math.MaxInt64) && live.Overlaps(b.Keys) {
			blocks = append(blocks, b)
		}
	}
	var names part.Borrower
	for contents, err := range reader.Scan(blocks) {
		if err != nil {
			return err
		}
		for i := range contents.Len() {
			if t.keys.Last.Less(contents.Key(i)) {
				return nil
			}
			if !live.Contains(contents.Key(i)) {
				continue
			}
			series, err := names.Borrow(contents, i)
			if err == nil {
				err = contents.Samples(i, t.activeFrom, math.MaxInt64, &t.read)
			}
			if err != nil {
				return err
			}
			t.note(series.Tenant, series.Key)
		}
	}
	return nil
}

// note counts the rows of a series that have just been read.
func (t *tally) note(tenant string, key extent.Key) {
	if t.giveWay(); t.read.Len() == 0 {
		return
	}
	recent := t.series[seriesID{tenant, key}]
	if recent == nil {
		recent = new(rows.Samples)
		if tenant != t.tenant {
			t.tenant = strings.Clone(tenant)
		}
		t.series[seriesID{t.tenant, key}] = recent
	}
	t.read.Trim(t.rateFrom+1, t.now)
	if recent.Merge(&t.read); len(t.series) > maxTallied {
		t.halve()
	}
}

// halve leaves the upper half of the series so far to a later count.
func (t *tally) halve() {
	keys := make([]extent.Key, 0, len(t.series))
	for id := range t.series {
		keys = append(keys, id.key)
	}
	slices.SortFunc(keys, extent.Key.Compare)
	t.keys.Last = keys[len(keys)/2]
	maps.DeleteFunc(t.series, func(id seriesID, _ *rows.Samples) bool { return !t.keys.Contains(id.key) })
}
