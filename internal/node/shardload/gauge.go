// Package shardload measures the load of a node's shards, for control to place them by:
// their rates, their bytes, and where among their keys those lie.
package shardload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// quantiles is how many keys describe where a heavy shard's load lies.
const quantiles = 64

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
}

// question is all that a weighing depends on.
type question struct {
	shards        []extent.Range
	parts, claims int
	bytes         int64
	heavy         placement.Heavy
}

// New returns a Gauge of the shards in a store.
func New(rt sched.Runtime, s *store.Store) *Gauge {
	return &Gauge{rt: rt, store: s, stale: sched.NewSignal(), flows: map[extent.Range]*flow{}}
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

// Read returns the loads of the node's shards, which are sorted. Rates are watched only in those
// that it is seated in, and afresh after any break. A shard that has yet to be weighed has no load.
func (g *Gauge) Read(shards []extent.Range, seated func(int) bool, heavy placement.Heavy) []*placement.Load {
	now, stats := g.rt.Uptime(), g.store.Stats()
	g.mu.Lock()
	defer g.mu.Unlock()
	stale := !slices.Equal(shards, g.asked.shards) || stats.Parts != g.asked.parts || stats.Claims != g.asked.claims || stats.Bytes != g.asked.bytes
	g.asked = question{shards, stats.Parts, stats.Claims, stats.Bytes, heavy}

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
		case rate > max(bytes, 1):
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

// Run weighs the shards whenever Read finds that they or the parts have changed, until ctx ends.
func (g *Gauge) Run(ctx context.Context) {
	s := &scales{store: g.store}
	for g.rt.Wait(ctx, g.stale, sched.Forever) && ctx.Err() == nil {
		g.mu.Lock()
		asked := g.asked
		g.mu.Unlock()
		sizes := s.weigh(ctx, asked)
		g.mu.Lock()
		g.sizes = sizes
		g.mu.Unlock()
		sched.Sleep(ctx, g.rt, weighGap)
	}
}
