package repair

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
	// firstAnswerWait is how long a cycle waits for partners that have not answered yet.
	firstAnswerWait = 25 * time.Millisecond
	// shunFor is how long other sources are preferred to one that failed.
	shunFor = 5 * time.Second
)

// fetchLoop runs cycles: back to back while they make progress, and otherwise when woken.
func (r *Repairer) fetchLoop(ctx context.Context) {
	for retry := firstRetry; ctx.Err() == nil; {
		// A peer may hold a write that this node has sent and not yet committed.
		if err := r.store.Sync(ctx); err != nil {
			sched.Sleep(ctx, r.rt, urgentRetry)
		}
		r.awaitFirstAnswers(ctx)
		wants := r.wanted()
		due, bulkWait := r.due(wants)
		switch {
		case len(due) == 0:
			retry = firstRetry
			r.rt.Wait(ctx, r.work, bulkWait)
		case r.cycle(ctx, due):
			retry = firstRetry
		default:
			// The partners may no longer hold what they last said.
			for _, w := range due {
				for _, n := range w.holders {
					r.Missed(n)
				}
			}
			sched.Sleep(ctx, r.rt, sched.Jitter(r.rt, retry))
			retry = min(2*retry, urgentRetry)
		}
	}
}

// awaitFirstAnswers gives partners that have never been surveyed a moment to
// answer, so that the first cycle of a heal has all its sources.
func (r *Repairer) awaitFirstAnswers(ctx context.Context) {
	ctx, cancel := r.rt.WithTimeout(ctx, firstAnswerWait)
	defer cancel()
	_ = r.surveyed.Until(ctx, r.rt, func() bool { // the others' answers will do
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range r.partners {
			if len(p.holdings) == 0 && p.contact.state != failing {
				return false
			}
		}
		return true
	})
}

// due returns the wants for the next cycle and, if bulk wants are held back, for how long.
func (r *Repairer) due(wants []want) ([]want, time.Duration) {
	wait := sched.Forever
	if first := slices.IndexFunc(wants, func(w want) bool { return w.urgency == bulk }); first >= 0 {
		stats := r.store.Stats()
		r.throttle.settle(r.rt.Uptime(), r.view.Bulk().BytesPerSecond)
		wait = r.throttle.wait()
		if r.view.Bulk().Braked || stats.FreeBytes < stats.TotalBytes/100*minFreePercent {
			wait = urgentRetry
		}
		if wait > 0 {
			wants = wants[:first]
		}
	}
	return wants[:min(len(wants), cycleWants)], wait
}

// cycle fetches up to one budget of the wants, and reports whether it got anywhere.
func (r *Repairer) cycle(ctx context.Context, wants []want) bool {
	r.fetching.Store(true)
	defer r.fetching.Store(false)
	began := r.rt.Uptime()
	offers := r.collectOffers(ctx, wants)
	offered := r.rt.Uptime()
	r.throttle.settle(began, r.view.Bulk().BytesPerSecond)
	jobs, bulkBytes := schedule(wants, planEach(wants, offers), r.cfg.CycleBytes, r.throttle.burst())
	r.throttle.charge(bulkBytes)
	planned := r.rt.Uptime()
	progress := r.runJobs(ctx, jobs)
	r.cfg.Log.Debug("repair cycle", "cells", len(wants), "jobs", len(jobs), "bytes", bytesOf(jobs),
		"asking", offered-began, "planning", planned-offered, "fetching", r.rt.Uptime()-planned)
	return progress
}

// planEach plans each want, preferring the sources that have been given the least so far.
func planEach(wants []want, offers [][]*source) [][]job {
	plans, load := make([][]job, len(wants)), map[quorum.NodeID]int64{}
	for i, sources := range offers {
		slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(load[a.node], load[b.node]) })
		plans[i] = plan(wants[i].day, wants[i].extent, sources)
		for _, j := range plans[i] {
			load[j.from.node] += j.bytes
		}
	}
	return plans
}

// schedule orders the plans' jobs, until they pass budget bytes or, for bulk wants, burst.
// Wants of one urgency take turns, so that many partners supply at once.
func schedule(wants []want, plans [][]job, budget, burst int64) (jobs []job, bulkBytes int64) {
	for _, u := range []urgency{oneCopy, ordinary, bulk} {
		for turn, more := 0, true; more; turn++ {
			more = false
			for i, plan := range plans {
				if wants[i].urgency != u || turn >= len(plan) || budget <= 0 || len(jobs) == cycleJobs || bulkBytes > burst {
					continue
				}
				jobs, budget, more = append(jobs, plan[turn]), budget-plan[turn].bytes, true
				if u == bulk {
					bulkBytes += plan[turn].bytes
				}
			}
		}
	}
	return jobs, bulkBytes
}

// collectOffers asks each want's holders what they can supply, with one call to each.
func (r *Repairer) collectOffers(ctx context.Context, wants []want) [][]*source {
	asked := map[quorum.NodeID][]int{}
	templates := map[quorum.NodeID]source{}
	r.mu.Lock()
	for i, w := range wants {
		for _, s := range r.sourcesFor(w) {
			asked[s.node], templates[s.node] = append(asked[s.node], i), s
		}
	}
	r.mu.Unlock()

	nodes := slices.Sorted(maps.Keys(asked))
	replies := make([]*offerReply, len(nodes))
	maxBytes := max(min(r.cfg.CycleBytes, maxOfferBytes/offerCycles)*offerCycles/int64(len(wants)), 1)
	_ = sched.Each(r.rt, len(nodes), len(nodes), func(n int) (err error) {
		req := &offerRequest{MaxBytes: maxBytes}
		for _, i := range asked[nodes[n]] {
			req.Wants = append(req.Wants, cellWant{Day: wants[i].day, Extent: wants[i].extent})
		}
		replies[n], err = r.askOffers(ctx, nodes[n], req)
		r.noteOutcome(ctx, nodes[n], err)
		return nil
	})
	sources := make([][]*source, len(wants))
	for n, reply := range replies {
		if reply == nil {
			continue
		}
		for k, i := range asked[nodes[n]] {
			s := templates[nodes[n]]
			s.Offer = reply.Offers[k]
			sources[i] = append(sources[i], &s)
		}
	}
	return sources
}

// sourcesFor returns the holders to ask for a want. Those that have lately failed
// are asked only if there is no other. The caller holds r.mu.
func (r *Repairer) sourcesFor(w want) []source {
	var good, shunned []source
	for _, n := range w.holders {
		p := r.partners[n]
		if p == nil {
			continue
		}
		s := source{
			node: n, sliceBytes: min(p.sliceBytes, r.cfg.CycleBytes), shareBytes: r.cfg.ShareBytes,
			flushRows: r.cfg.FlushRows, mayFlush: p.shunned <= r.rt.Uptime(),
		}
		if s.mayFlush {
			good = append(good, s)
		} else {
			shunned = append(shunned, s)
		}
	}
	if len(good) > 0 {
		return good
	}
	return shunned
}

// runJobs reports whether any job succeeded. A source's first failure ends its share of the cycle.
func (r *Repairer) runJobs(ctx context.Context, jobs []job) bool {
	var failed sync.Map
	var progress atomic.Bool
	end := r.rt.Uptime() + cycleTime
	sources := map[quorum.NodeID]bool{}
	for _, j := range jobs {
		sources[j.from.node] = true
	}
	width := min(max(jobsPerSource*len(sources), minJobsAtOnce), maxJobsAtOnce)
	if slices.ContainsFunc(jobs, func(j job) bool { return !j.flush.IsEmpty() }) {
		width++ // that job only waits, for most of its time
	}
	_ = sched.Each(r.rt, len(jobs), width, func(i int) error {
		if _, skip := failed.Load(jobs[i].from.node); skip || r.rt.Uptime() > end {
			return nil
		}
		err := r.run(ctx, jobs[i])
		if err == nil {
			progress.Store(true)
		} else if _, again := failed.LoadOrStore(jobs[i].from.node, true); again {
			return nil // one fault fails all the jobs under way, and counts once
		}
		r.noteOutcome(ctx, jobs[i].from.node, err)
		return nil
	})
	return progress.Load()
}

// noteOutcome shrinks the slices fetched from a partner after a failure, so that
// a slow link still makes progress, and lets them grow again.
func (r *Repairer) noteOutcome(ctx context.Context, n quorum.NodeID, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch p := r.partners[n]; {
	case p == nil || ctx.Err() != nil:
	case err == nil:
		p.sliceBytes = min(p.sliceBytes+p.sliceBytes/4+1<<10, maxSliceBytes)
	default:
		r.cfg.Log.Info("a fetch failed", "peer", n, "error", err)
		p.sliceBytes, p.shunned = p.sliceBytes/4, r.rt.Uptime()+shunFor
		p.wake.Notify()
	}
}
