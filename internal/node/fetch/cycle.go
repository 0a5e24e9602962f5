package fetch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// cycleWants is the most cells that one cycle works on.
	cycleWants = 64
	// cycleJobs is the most jobs in one cycle. Slices that failures have shrunk grow only in the next plan.
	cycleJobs = 256
	// A cycle runs jobsPerSource jobs at once for each source, within these bounds. A few
	// keep the disk busy, and more only take cores and fsyncs from requests.
	jobsPerSource, minJobsAtOnce, maxJobsAtOnce = 2, 4, 16
	// offerCycles is how many cycles' worth of blocks sources are asked to list. Two
	// sources can share the work only as far as both have listed it.
	offerCycles = 16
	// maxOfferBytes bounds that: the list of so many blocks is some 23 MB.
	maxOfferBytes = 16 << 30
	// cycleTime is how long a cycle goes on starting jobs, and so about how long a new want can wait.
	cycleTime = 10 * time.Second
	// bulkBurst is how much of the bulk rate one cycle may use, so that urgent wants never wait long.
	bulkBurst = 500 * time.Millisecond
	// minFreePercent is the share of the disk that bulk copying leaves free.
	minFreePercent = 5
	// After a cycle that got nowhere comes a pause, which doubles between these.
	firstRetry, urgentRetry = 10 * time.Millisecond, time.Second
)

// Run fetches what the wanters want until ctx ends. Cycles follow one another
// while they make progress, and otherwise wait for Work.
func (f *Fetcher) Run(ctx context.Context, wanters ...Wanter) {
	f.wanters = wanters
	for retry := firstRetry; ctx.Err() == nil; {
		// A peer may hold a write that this node has sent and not yet committed.
		if err := f.store.Sync(ctx); err != nil {
			sched.Sleep(ctx, f.rt, urgentRetry)
		}
		due, bulkWait := f.due(f.wanted(ctx))
		switch {
		case len(due) == 0:
			retry = firstRetry
			f.rt.Wait(ctx, f.work, bulkWait)
		case f.cycle(ctx, due):
			retry = firstRetry
		default:
			f.unsupplied(holdersOf(due)...)
			sched.Sleep(ctx, f.rt, sched.Jitter(f.rt, retry))
			retry = min(2*retry, urgentRetry)
		}
	}
}

// wanted returns all wants, the most urgent first. Ties are broken at random, which
// spreads a cycle over many sources and starves no cell.
func (f *Fetcher) wanted(ctx context.Context) (wants []Want) {
	for _, w := range f.wanters {
		wants = append(wants, w.Wants(ctx)...)
	}
	for i := range wants {
		j := f.rt.Uint64() % uint64(i+1)
		wants[i], wants[j] = wants[j], wants[i]
	}
	slices.SortStableFunc(wants, func(a, b Want) int {
		if a.Urgency == Bulk && b.Urgency == Bulk {
			return cmp.Compare(a.Day, b.Day)
		}
		return cmp.Compare(a.Urgency, b.Urgency)
	})
	return wants
}

func holdersOf(wants []Want) (holders []quorum.NodeID) {
	for _, w := range wants {
		holders = append(holders, w.Holders...)
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

func (f *Fetcher) unsupplied(holders ...quorum.NodeID) {
	for _, w := range f.wanters {
		for _, node := range holders {
			w.Unsupplied(node)
		}
	}
}

func (f *Fetcher) setUnderWay(wants []Want) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.underWay = wants
}

// due returns the wants for the next cycle and, if bulk wants are held back, for how long.
func (f *Fetcher) due(wants []Want) ([]Want, time.Duration) {
	wait := sched.Forever
	if first := slices.IndexFunc(wants, func(w Want) bool { return w.Urgency == Bulk }); first >= 0 {
		stats := f.store.Stats()
		f.throttle.settle(f.rt.Uptime(), f.view.Bulk().BytesPerSecond)
		wait = f.throttle.wait()
		if f.view.Bulk().Braked || stats.FreeBytes < stats.TotalBytes/100*minFreePercent {
			wait = urgentRetry
		}
		if wait > 0 {
			wants = wants[:first]
		}
	}
	return wants[:min(len(wants), cycleWants)], wait
}

// cycle fetches up to one budget of the wants, and reports whether it got anywhere.
func (f *Fetcher) cycle(ctx context.Context, wants []Want) bool {
	f.setUnderWay(wants)
	defer f.setUnderWay(nil)
	began := f.rt.Uptime()
	offers := f.collectOffers(ctx, wants)
	offered := f.rt.Uptime()
	f.throttle.settle(began, f.view.Bulk().BytesPerSecond)
	jobs, bulkBytes := schedule(wants, planEach(wants, offers), f.cfg.CycleBytes, f.throttle.burst())
	f.throttle.charge(bulkBytes)
	planned := f.rt.Uptime()
	progress := f.runJobs(ctx, jobs)
	f.cfg.Log.Debug("repair cycle", "cells", len(wants), "jobs", len(jobs), "bytes", bytesOf(jobs),
		"asking", offered-began, "planning", planned-offered, "fetching", f.rt.Uptime()-planned)
	return progress
}

// planEach plans each want, preferring the sources that have been given the least so far.
func planEach(wants []Want, offers [][]*source) [][]job {
	plans, load := make([][]job, len(wants)), map[quorum.NodeID]int64{}
	for i, sources := range offers {
		slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(load[a.node], load[b.node]) })
		plans[i] = plan(wants[i].Day, wants[i].Extent, sources)
		for _, j := range plans[i] {
			load[j.from.node] += j.bytes
		}
	}
	return plans
}

// schedule orders the plans' jobs, until they pass budget bytes or, for bulk wants, burst.
// Wants of one urgency take turns, so that many partners supply at once.
func schedule(wants []Want, plans [][]job, budget, burst int64) (jobs []job, bulkBytes int64) {
	for _, u := range []Urgency{OneCopy, TwoCopies, Bulk} {
		for turn, more := 0, true; more; turn++ {
			more = false
			for i, plan := range plans {
				if wants[i].Urgency != u || turn >= len(plan) || budget <= 0 || len(jobs) == cycleJobs || bulkBytes > burst {
					continue
				}
				jobs, budget, more = append(jobs, plan[turn]), budget-plan[turn].bytes, true
				if u == Bulk {
					bulkBytes += plan[turn].bytes
				}
			}
		}
	}
	return jobs, bulkBytes
}

// collectOffers asks each want's holders what they can supply, with one call to each.
func (f *Fetcher) collectOffers(ctx context.Context, wants []Want) [][]*source {
	asked := map[quorum.NodeID][]int{}
	templates := map[quorum.NodeID]source{}
	for i, w := range wants {
		for _, s := range f.sourcesFor(w) {
			asked[s.node], templates[s.node] = append(asked[s.node], i), s
		}
	}

	nodes := slices.Sorted(maps.Keys(asked))
	replies := make([]*offerReply, len(nodes))
	maxBytes := max(min(f.cfg.CycleBytes, maxOfferBytes/offerCycles)*offerCycles/int64(len(wants)), 1)
	_ = sched.Each(f.rt, len(nodes), len(nodes), func(n int) (err error) {
		req := &offerRequest{MaxBytes: maxBytes}
		for _, i := range asked[nodes[n]] {
			req.Wants = append(req.Wants, cellWant{Day: wants[i].Day, Extent: wants[i].Extent})
		}
		replies[n], err = f.askOffers(ctx, nodes[n], req)
		f.noteOutcome(ctx, nodes[n], err)
		return nil
	})
	sources := make([][]*source, len(wants))
	for n, reply := range replies {
		if reply == nil {
			continue
		}
		for k, i := range asked[nodes[n]] {
			s := templates[nodes[n]]
			s.Offer, s.want = reply.Offers[k], &wants[i]
			sources[i] = append(sources[i], &s)
		}
	}
	return sources
}

// runJobs reports whether any job succeeded. A source's first failure ends its share of the cycle.
func (f *Fetcher) runJobs(ctx context.Context, jobs []job) bool {
	var failed sync.Map
	var progress atomic.Bool
	end := f.rt.Uptime() + cycleTime
	sources := map[quorum.NodeID]bool{}
	for _, j := range jobs {
		sources[j.from.node] = true
	}
	width := min(max(jobsPerSource*len(sources), minJobsAtOnce), maxJobsAtOnce)
	if slices.ContainsFunc(jobs, func(j job) bool { return !j.flush.IsEmpty() }) {
		width++ // that job only waits, for most of its time
	}
	_ = sched.Each(f.rt, len(jobs), width, func(i int) error {
		if _, skip := failed.Load(jobs[i].from.node); skip || f.rt.Uptime() > end {
			return nil
		}
		err := f.run(ctx, jobs[i])
		if err == nil {
			progress.Store(true)
		} else if _, again := failed.LoadOrStore(jobs[i].from.node, true); again {
			return nil // one fault fails all the jobs under way, and counts once
		}
		f.noteOutcome(ctx, jobs[i].from.node, err)
		return nil
	})
	return progress.Load()
}
