package shardload

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// weighShelves returns what the node has of each shelf. It lists those that it keeps, even if it has nothing.
func (s *scales) weighShelves(ctx context.Context, q question, closed, open []*pile) *shelving.Report {
	shelves := q.PastDays.Shelves
	into := bins{len(shelves), func(i int) extent.Range { return shelves[i].Keys }}
	closedBytes, openBytes := s.weigh(ctx, closed, into), s.weigh(ctx, open, into)

	report, listed := &shelving.Report{}, maps.Clone(closedBytes)
	for i, bytes := range openBytes {
		listed[i] += bytes
	}
	for i, shelf := range shelves {
		if shelf.Keeps(q.Self) {
			report.Seen, listed[i] = max(report.Seen, shelf.Version), closedBytes[i]+openBytes[i]
		}
	}
	spots := s.locate(ctx, slices.Concat(closed, open), into, func(i int) bool {
		over := func(limit int64) bool { return limit > 0 && listed[i] > limit }
		return over(q.Heavy.ShelfBytes) || len(shelves[i].Former) > 0 && over(q.Heavy.MovingShelfBytes)
	})
	for _, i := range slices.Sorted(maps.Keys(listed)) {
		h := shelving.Holding{Keys: shelves[i].Keys, Closed: closedBytes[i], Open: openBytes[i]}
		if len(spots[i]) > 0 {
			h.Cuts = shelving.CutsFor(spots[i], cmp.Or(q.Heavy.ShelfBytes, listed[i]))
		}
		report.Holdings = append(report.Holdings, h)
	}
	return report
}

// Shelves returns the node's report on shelves as of the last weighing, or nil if there has been none. progress says
// how it is doing as a keeper. The same report is returned until there is enough news to be worth sending.
func (g *Gauge) Shelves(progress func(extent.Range) (lagging, waiting bool)) *shelving.Report {
	g.mu.Lock()
	weighed, last := g.weighed, g.reported
	g.mu.Unlock()
	if weighed == nil {
		return nil
	}
	next := &shelving.Report{Seen: weighed.Seen, Serial: last.Serial + 1}
	for _, h := range weighed.Holdings {
		if h.Lagging, h.Waiting = progress(h.Keys); h.Lagging || h.Waiting || h.Closed+h.Open > 0 {
			next.Holdings = append(next.Holdings, h)
		}
	}
	if last.Serial > 0 && next.Seen == last.Seen && slices.EqualFunc(next.Holdings, last.Holdings, alike) {
		return last
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reported = next
	return next
}

// alike reports whether two holdings differ too little to change a plan. A flush adds a little to hundreds of them.
func alike(a, b shelving.Holding) bool {
	const slightShare = 16
	slight := max(a.Closed+a.Open, b.Closed+b.Open) / slightShare
	near := func(x, y int64) bool { return max(x-y, y-x) <= slight }
	return a.Keys == b.Keys && a.Lagging == b.Lagging && a.Waiting == b.Waiting &&
		len(a.Cuts) == len(b.Cuts) && near(a.Closed, b.Closed) && near(a.Open, b.Open)
}

func samePastDays(a, b quorum.PastDays) bool { return a.Open == b.Open && a.Shelves.Same(b.Shelves) }
