package fetch

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// shunFor is how long other sources are preferred to one that failed.
	shunFor = 5 * time.Second
	// callCostBytes is what a batch counts for beside its bytes, so that a tiny one does not make its source look slow.
	callCostBytes = 128 << 10
	// farSlower is how many times as slow as another a source must be for its work to be taken away.
	farSlower = 4
	// stalledAfter is how long a call must be awaited to show that by itself.
	stalledAfter = 2 * time.Second
	// slowFor is how long such a source is then given no work that another can do.
	slowFor = 30 * time.Second
)

// record is how a source has been doing.
type record struct {
	// sliceBytes is how much to fetch from it in one batch.
	sliceBytes int64
	// shunned is the uptime until which other sources are preferred, and failedAt that of its last failed call.
	shunned, failedAt time.Duration
	speed             speed
	measuredAt        time.Duration
}

// speed is how long recent batches took, and how much of that they waited for their source.
type speed struct {
	bytes        int64
	took, waited time.Duration
	// credit is the share of bytes that only stands for the cost of calls.
	credit int64
}

func (p *speed) add(more speed) {
	*p = speed{p.bytes/2 + more.bytes, p.took/2 + more.took, p.waited/2 + more.waited, p.credit/2 + more.credit}
}

// outruns reports whether whole batches at this speed take far less time than the
// other's source alone. This node's own disk therefore never makes a source look slow.
// A tiny batch is quick from any disk, so it does not make its source look fast.
func (p speed) outruns(o speed) bool {
	return p.bytes > 0 && o.waited.Seconds()*float64(p.bytes-p.credit) > farSlower*p.took.Seconds()*float64(o.bytes)
}

// window is how many bytes of small slices share a call, and how many calls a batch has under way.
type window struct {
	bytes int64
	calls int
}

// window keeps each call short at this speed. A source serves its calls side by side, so if it has
// too many, all of them end late or time out together. One that is not known yet starts small.
func (p speed) window() window {
	const callTime, leastBytes = 100 * time.Millisecond, 64 << 10
	if p.bytes == 0 {
		return window{leastBytes, smallCallsAhead}
	}
	perSecond := float64(p.bytes) / max(p.waited, time.Millisecond).Seconds()
	bytes := min(max(perSecond*callTime.Seconds(), leastBytes), callBytes)
	return window{int64(bytes), int(min(max(perSecond/bytes, 1), smallCallsAhead))}
}

// offerBytes keeps the list of an offer's blocks short beside what a cycle fetches at this speed. Each cycle needs a new list.
func (p speed) offerBytes() int64 {
	const listedTime = 30 * cycleTime
	if p.bytes == 0 {
		return maxOfferBytes
	}
	return int64(min(float64(p.bytes)/max(p.waited, time.Millisecond).Seconds()*listedTime.Seconds(), maxOfferBytes))
}

// isOutrun reports whether a node is, or has lately been, far slower than any of the others.
func (q *queue) isOutrun(node quorum.NodeID, others []quorum.NodeID, now time.Duration) bool {
	outrun := func(p speed) bool {
		return slices.ContainsFunc(others, func(o quorum.NodeID) bool { return o != node && q.recordOf(o).speed.outruns(p) })
	}
	r := q.recordOf(node)
	return now < r.measuredAt+slowFor && outrun(r.speed) || slices.ContainsFunc(q.batches, func(b *batch) bool {
		return b.node == node && b.state == waiting && now > b.waitingSince+stalledAfter && outrun(b.bestSpeed(now))
	})
}

// likelySpeed returns a node's speed or, if it has supplied nothing yet, that of all sources but one together.
// In a large fleet each shard has other sources, so the one that could take over has seldom been tried.
func (q *queue) likelySpeed(node, but quorum.NodeID) (all speed) {
	if own := q.recordOf(node).speed; own.bytes > 0 {
		return own
	}
	for other, r := range q.records {
		if p := r.speed; other != but {
			all = speed{all.bytes + p.bytes, all.took + p.took, all.waited + p.waited, all.credit + p.credit}
		}
	}
	return all
}

func (q *queue) recordOf(node quorum.NodeID) *record {
	if q.records[node] == nil {
		q.records[node] = &record{sliceBytes: maxSliceBytes}
	}
	return q.records[node]
}

// sourcesFor returns the holders to ask for a want. Those that have lately failed are asked only if there is no other.
func (f *Fetcher) sourcesFor(w Want) []source {
	now := f.rt.Uptime()
	var good, shunned []source
	best := rpc.Silent
	for _, node := range w.Holders {
		best = min(best, f.cfg.Endpoint.ScoreWithin(node, slowFor))
	}
	best = max(best, rpc.Outrun) // to lose one race for a write says too little to leave a source idle for a whole cycle
	for _, node := range w.Holders {
		f.mu.Lock()
		r, outrun := *f.queue.recordOf(node), f.queue.isOutrun(node, w.Holders, now)
		f.mu.Unlock()
		s := source{
			node: node, sliceBytes: min(r.sliceBytes, f.cfg.CycleBytes), shareBytes: f.cfg.ShareBytes, offerBytes: r.speed.offerBytes(),
			flushRows: f.cfg.FlushRows, mayFlush: r.shunned <= now, slow: outrun || f.cfg.Endpoint.ScoreWithin(node, slowFor) > best,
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

// sourceFailed ends a source's share of every cycle. It also shrinks the slices
// fetched from there, so that a slow link still makes progress.
func (f *Fetcher) sourceFailed(node quorum.NodeID, err error) {
	const oneFault = time.Second // which fails all the calls under way, and counts once
	now := f.rt.Uptime()
	f.mu.Lock()
	if r := f.queue.recordOf(node); r.failedAt == 0 || now > r.failedAt+oneFault {
		r.sliceBytes, r.failedAt = r.sliceBytes/4, now
	}
	for _, c := range f.queue.cycles {
		c.dropJobsOf(node)
	}
	f.mu.Unlock()
	f.jobFailed(node, err)
}

// jobFailed notes that a source has not supplied something that it offered.
func (f *Fetcher) jobFailed(node quorum.NodeID, err error) {
	f.shun(node)
	f.cfg.Log.Info("a fetch failed", "peer", node, "error", err)
	f.unsupplied(node)
}

func (f *Fetcher) shun(node quorum.NodeID) {
	until := f.rt.Uptime() + shunFor
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue.recordOf(node).shunned = until
}

// sourceServed lets the slices fetched from a source grow again.
func (f *Fetcher) sourceServed(node quorum.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.queue.recordOf(node)
	r.sliceBytes = min(r.sliceBytes+r.sliceBytes/4+1<<10, maxSliceBytes)
}
