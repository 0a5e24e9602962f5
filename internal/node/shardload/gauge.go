// Package shardload measures the load of a node's shards and shelves, for control to place them by:
// their rates, their bytes, and where among their keys those lie.
package shardload

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// quantiles is how many keys describe where a heavy shard's load lies.
const quantiles = 64

// weighGap is the least time between two weighings.
const weighGap = time.Second

// Gauge measures one node. It is safe for concurrent use.
type Gauge struct {
	rt    sched.Runtime
	store *store.Store
	// stale has the bytes weighed again.
	stale sched.Signal

	mu    sync.Mutex
	flows map[extent.Range]*flow
	// asked is what Read last saw, and sizes the outcome of the last weighing.
	asked question
	sizes map[extent.Range]size
	// weighed is the rest of that outcome, and reported what Shelves last returned.
	weighed, reported *shelving.Report
}

// size is the bytes of a shard's open days, and their quantiles if they are heavy.
type size struct {
	bytes     int64
	quantiles []extent.Key
}

// Layout is how a node's keys are cut, and which of the pieces control wants to know more of.
type Layout struct {
	Self quorum.NodeID
	// Shards are the node's, in order.
	Shards   []extent.Range
	PastDays quorum.PastDays
	Heavy    placement.Heavy
	// SwampedBy, if set, has keys whose shards may be cut however few rows they have managed to take.
	SwampedBy *extent.Range
}

// question is all that a weighing depends on.
type question struct {
	Layout
	parts, claims int
	bytes         int64
}

// New returns a Gauge of the shards in a store.
func New(rt sched.Runtime, s *store.Store) *Gauge {
	return &Gauge{rt: rt, store: s, stale: sched.NewSignal(), flows: map[extent.Range]*flow{}, reported: &shelving.Report{}}
}

// Note counts a write that the node commits.
func (g *Gauge) Note(w rows.Write) {
	now := g.rt.Uptime()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flowOf(w.Keys, now).note(now, w.Batch.Series)
}

func (g *Gauge) flowOf(keys extent.Range, now time.Duration) *flow {
	f := g.flows[keys]
	if f == nil {
		f = newFlow(now)
		g.flows[keys] = f
	}
	return f
}

// Read returns the loads of the node's shards. Rates are watched only in those
// that it is seated in, and afresh after any break. A shard that has yet to be weighed has no load.
func (g *Gauge) Read(layout Layout, seated func(int) bool) []*placement.Load {
	shards, heavy := layout.Shards, layout.Heavy
	now, stats := g.rt.Uptime(), g.store.Stats()
	g.mu.Lock()
	defer g.mu.Unlock()
	stale := !slices.Equal(shards, g.asked.Shards) || !samePastDays(layout.PastDays, g.asked.PastDays) || heavy.ShelfBytes != g.asked.Heavy.ShelfBytes ||
		heavy.MovingShelfBytes > 0 && heavy.MovingShelfBytes != g.asked.Heavy.MovingShelfBytes ||
		stats.Parts != g.asked.parts || stats.Claims != g.asked.claims || stats.Bytes != g.asked.bytes
	g.asked = question{layout, stats.Parts, stats.Claims, stats.Bytes}

	loads, flows := make([]*placement.Load, len(shards)), make(map[extent.Range]*flow, len(shards))
	for i, keys := range shards {
		if !seated(i) {
			continue
		}
		f := g.flowOf(keys, now)
		flows[keys] = f
		size, weighed := g.sizes[keys]
		if !weighed {
			continue
		}
		l := f.rates(now)
		l.Bytes, loads[i] = size.bytes, &l
		switch bytes, rate := heavy.Times(l); {
		case rate > max(bytes, 1), l.Recent > 0 && layout.SwampedBy != nil && keys.Overlaps(*layout.SwampedBy):
			l.Quantiles = f.quantiles(now)
		case bytes > 1:
			l.Quantiles, stale = size.quantiles, stale || size.quantiles == nil
		}
	}
	if g.flows = flows; stale {
		g.stale.Notify()
	}
	return loads
}

// Run weighs the shards and shelves whenever Read finds that they or the parts have changed, until ctx ends.
func (g *Gauge) Run(ctx context.Context) {
	s := &scales{}
	for g.rt.Wait(ctx, g.stale, sched.Forever) && ctx.Err() == nil {
		g.mu.Lock()
		asked := g.asked
		g.mu.Unlock()
		g.weigh(ctx, s, asked)
		sched.Sleep(ctx, g.rt, weighGap)
	}
}

func (g *Gauge) weigh(ctx context.Context, s *scales, q question) {
	snapshot := g.store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	firstOpen := sort.Search(len(snapshot.Days), func(i int) bool { return !q.PastDays.Closed(snapshot.Days[i].Day) })
	closed, open := pilesOf(snapshot.Days[:firstOpen]), pilesOf(snapshot.Days[firstOpen:])
	s.begin(slices.Concat(closed, open))
	sizes, shelves := s.weighShards(ctx, q, open), s.weighShelves(ctx, q, closed, open)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sizes, g.weighed = sizes, shelves
}

// weighShards weighs only open days, since a seat that moves copies no others.
func (s *scales) weighShards(ctx context.Context, q question, open []*pile) map[extent.Range]size {
	into := bins{len(q.Shards), func(i int) extent.Range { return q.Shards[i] }}
	bytes := s.weigh(ctx, open, into)
	heavy := func(i int) bool {
		times, _ := q.Heavy.Times(placement.Load{Bytes: bytes[i]})
		return times > 1
	}
	spots := s.locate(ctx, open, into, heavy)
	sizes := make(map[extent.Range]size, len(q.Shards))
	for i, keys := range q.Shards {
		found := size{bytes: bytes[i]}
		if heavy(i) {
			found.quantiles = quantilesOf(spots[i], quantiles)
		}
		sizes[keys] = found
	}
	return sizes
}
