package fetch

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// cycleTime is how long a cycle goes on starting jobs. What is left then gets new offers, before their leases end.
	cycleTime = 10 * time.Second
	// offerCycles is how many cycles' worth of blocks one call asks a source to list. Two
	// sources can share the work only as far as both have listed it.
	offerCycles = 4
	// maxOfferBytes bounds that: the list of so many blocks is some 23 MB.
	maxOfferBytes = 16 << 30
	// offerPatience is how long a holder may take to offer what another has offered already.
	offerPatience = 500 * time.Millisecond
)

// cycle is one attempt at one want: its holders are asked for offers, and the jobs planned from those are run.
// Cycles begin and end each by itself, so none waits for another. Fetcher.mu guards it.
type cycle struct {
	want    Want
	sources []*source
	// jobs are those not yet started, and ends is the uptime at which they are dropped.
	jobs []job
	ends time.Duration
	// underWay counts the jobs that are running, or is 1 while offers are awaited.
	underWay int
	outcome  outcome
	// withdrawn says that the want is no longer listed.
	withdrawn bool
	// outdated says that it has gained a holder, or this node has proved slow, so that what has not started is better planned again.
	outdated bool
	// settledTill is the uptime until which no idle source looks at its jobs again.
	settledTill time.Duration
}

// outcome is the best that has come of a cycle.
type outcome uint8

const (
	untried outcome = iota
	fruitless
	progressed
)

// add queues jobs, until they pass budget bytes.
func (c *cycle) add(jobs []job, budget int64) {
	for _, j := range jobs {
		if c.withdrawn || c.outdated || budget <= 0 {
			return
		}
		j.cycle, budget = c, budget-j.bytes
		c.jobs = append(c.jobs, j)
	}
}

// begin asks for offers for the cycles, whose wants are given, and plans each.
func (f *Fetcher) begin(ctx context.Context, cycles []*cycle, wants []Want) {
	began := f.rt.Uptime()
	for i := range wants {
		w := &wants[i] // the listing may be older than the last cycle of its cell
		w.Extent = w.Extent.Subtract(store.CellOn(f.store.Days(w.Extent.Hull(), w.Day, w.Day), w.Day).Held)
	}
	offers := f.collectOffers(ctx, wants)
	offered := f.rt.Uptime()
	f.allowShipping(offers)
	f.mu.Lock()
	load := f.queue.load()
	f.mu.Unlock()
	for i, c := range cycles {
		jobs := planBeside(load, wants[i].Extent, offers[i])
		f.mu.Lock()
		c.sources, c.ends, c.underWay = offers[i], f.rt.Uptime()+cycleTime, 0
		if c.add(jobs, f.cfg.CycleBytes); len(jobs) == 0 && !wants[i].Extent.IsEmpty() {
			c.outcome = fruitless
		}
		if i == len(cycles)-1 {
			f.queue.asks--
		}
		f.mu.Unlock()
		if len(jobs) > 1 || i == len(cycles)-1 { // single jobs are quick to plan, and should share a batch
			f.changed.Notify()
		}
	}
	f.cfg.Log.Debug("repair plan", "cells", len(wants), "asking", offered-began, "planning", f.rt.Uptime()-offered)
}

// planBeside plans a want, preferring the sources that have the least load, to which it adds.
func planBeside(load map[quorum.NodeID]int64, want extent.Extent, sources []*source) []job {
	cost := func(s *source) int64 {
		if s.slow {
			return math.MaxInt64
		}
		return load[s.node]
	}
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(cost(a), cost(b)) })
	jobs := plan(want, sources)
	for _, j := range jobs {
		load[j.from.node] += j.bytes
	}
	return jobs
}

// inquiry is one holder's call for offers.
type inquiry struct {
	source       // less its want and offer
	wants  []int // by index
	reply  atomic.Pointer[offerReply]
	ended  atomic.Bool
}

// collectOffers asks each want's holders what they can supply, with one call to each.
func (f *Fetcher) collectOffers(ctx context.Context, wants []Want) [][]*source {
	byNode := map[quorum.NodeID]*inquiry{}
	for i, w := range wants {
		if w.Extent.IsEmpty() {
			continue
		}
		for _, s := range f.sourcesFor(w) {
			if byNode[s.node] == nil {
				byNode[s.node] = &inquiry{source: s}
			}
			byNode[s.node].wants = append(byNode[s.node].wants, i)
		}
	}
	inquiries := slices.SortedFunc(maps.Values(byNode), func(a, b *inquiry) int { return cmp.Compare(a.node, b.node) })

	asking, stop := context.WithCancel(ctx)
	tasks, answered := sched.NewGroup(f.rt), sched.NewSignal()
	defer tasks.Wait()
	defer stop()
	maxBytes := min(f.cfg.CycleBytes, maxOfferBytes/offerCycles) * offerCycles
	for _, q := range inquiries {
		tasks.Go(func() {
			req := &offerRequest{Terms: q.terms(max(min(maxBytes, q.offerBytes)/int64(len(wants)), 1))}
			req.Terms.Ship = true
			for _, i := range q.wants {
				req.Wants = append(req.Wants, f.asked(&wants[i]))
			}
			if reply, err := f.askOffers(asking, q.node, req); err == nil {
				q.reply.Store(reply)
			} else if asking.Err() == nil {
				f.sourceFailed(q.node, err)
			} else {
				f.shun(q.node)
			}
			q.ended.Store(true)
			answered.Notify()
		})
	}
	open := func(q *inquiry) bool { return !q.ended.Load() }
	for patience := f.rt.Uptime() + offerPatience; ctx.Err() == nil && slices.ContainsFunc(inquiries, open); {
		wait := patience - f.rt.Uptime()
		if wait <= 0 {
			if sources := offersOf(wants, inquiries); allOffered(wants, sources) {
				return sources
			}
			wait = sched.Forever
		}
		f.rt.Wait(ctx, answered, wait)
	}
	return offersOf(wants, inquiries)
}

// offersOf returns the offers that have come for each want.
func offersOf(wants []Want, inquiries []*inquiry) [][]*source {
	sources := make([][]*source, len(wants))
	for _, q := range inquiries {
		if reply := q.reply.Load(); reply != nil {
			for k, i := range q.wants {
				s := q.source
				s.want = &wants[i]
				sources[i] = append(sources[i], s.offering(reply.Offers[k]))
			}
		}
	}
	return sources
}

// allOffered reports whether some source has offered something for each want.
func allOffered(wants []Want, sources [][]*source) bool {
	hasSome := func(s *source) bool { return len(s.Parts) > 0 || !s.Unflushed.IsEmpty() }
	for i, w := range wants {
		if !w.Extent.IsEmpty() && !slices.ContainsFunc(sources[i], hasSome) {
			return false
		}
	}
	return true
}
