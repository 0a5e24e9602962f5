package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A plan shares the work before anyone knows which source is the faster. So one that has
// room takes over jobs from the others, and a slow source does only what it can.

const (
	// reliefEvery is how often a cycle's jobs are considered for another source, and running batches for being too slow.
	reliefEvery = 50 * time.Millisecond
	// slowCost is how many times the bytes it is worth fetching to get round a source that is far slower.
	slowCost = 3
	// longFlushBytes of parts take a source about a tenth of a second.
	longFlushBytes = 4 << 20
)

// relieve gives sources that have room up to a batch of others' jobs each, and reports whether it gave any.
func (q *queue) relieve(now time.Duration, d *deal) (gave bool) {
	if d.allCopies >= maxBatches {
		return false
	}
	taken := map[quorum.NodeID]int64{} // in bytes, of which a job counts for at least its share of a batch
	for _, c := range q.cycles {
		if len(c.jobs) == 0 || now < c.settledTill || !d.allows(c) || !d.fitsFlight(c.jobs[0]) {
			continue
		}
		first, enough := c.jobs[0], int64(maxSliceBytes)
		if first.smallBytes() > 0 {
			enough = min(enough, q.flight.limit()/batchesInFlight)
		}
		for _, s := range c.sources {
			if d.copies[s.node] >= batchesPerSource || taken[s.node] >= enough || !q.mayRelieve(s, now) || d.isOutpaced(first, s) {
				continue
			}
			c.settledTill = now + reliefEvery
			for _, j := range q.takeOver(c, s) {
				taken[s.node] += max(j.bytes, maxSliceBytes/jobsPerBatch)
			}
		}
	}
	return q.overtake(now, d) || len(taken) > 0
}

// takeWaiting takes the jobs of one kind out of their cycles, the largest of each urgency first.
// Such a job can take seconds, so one that began last would be most of a heal.
func (d *deal) takeWaiting(kind jobKind) (waiting []job) {
	for _, c := range d.cycles {
		c.jobs = slices.DeleteFunc(c.jobs, func(j job) bool {
			if j.kind() == kind {
				waiting = append(waiting, j)
			}
			return j.kind() == kind
		})
	}
	slices.SortStableFunc(waiting, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.cycle.want.Urgency, b.cycle.want.Urgency), cmp.Compare(b.bytes, a.bytes))
	})
	return waiting
}

// handShipments starts the waiting shipments, each at the source that has the fewest batches.
func (d *deal) handShipments(now time.Duration) {
	for _, j := range d.takeWaiting(shipped) {
		taken := j
		for _, s := range j.cycle.sources {
			if d.copies[s.node] < min(d.copies[taken.from.node], shipmentsPerSource) && d.mayRelieve(s, now) {
				if other, ok := s.shipmentLike(j); ok {
					taken = other
				}
			}
		}
		if !d.give(taken, shipmentsPerSource, maxBatches) {
			j.cycle.jobs = append(j.cycle.jobs, j)
		}
	}
}

// handFlushes starts the waiting flushes, each at the source that has the fewest.
func (d *deal) handFlushes(now time.Duration) {
	for _, j := range d.takeWaiting(flushing) {
		taken := j
		for _, s := range j.cycle.sources {
			if d.flushes[s.node] < d.flushes[taken.from.node] && d.mayRelieve(s, now) && s.canFlush(j) {
				taken.from = s
			}
		}
		// A source does one whole flush at a time, so another may be free sooner than one that has a long flush.
		if !j.piece && d.flushBytes[taken.from.node] >= longFlushBytes || !d.give(taken, batchesPerSource, maxBatches) {
			j.cycle.jobs = append(j.cycle.jobs, j)
		}
	}
}

// canFlush reports whether the source can do another's flush. One that would have to write a whole head takes no piece that need not wait.
func (s *source) canFlush(j job) bool {
	slower := j.piece && !j.from.Flushing && (s.Flushing || len(s.Pieces) == 0)
	return s.mayFlush && !slower && s.Unflushed.Contains(j.flush)
}

func (q *queue) mayRelieve(s *source, now time.Duration) bool {
	return !s.slow && q.recordOf(s.node).shunned <= now
}

// takeOver gives s the waiting jobs of other sources that it can do about as cheaply, or half if they are many.
func (q *queue) takeOver(c *cycle, s *source) (mine []job) {
	own, offered, fromSlow := q.recordOf(s.node).speed, s.covered(), true
	var theirs, kept []job
	for _, j := range c.jobs {
		other := q.recordOf(j.from.node).speed
		if j.from.node == s.node || j.slice == nil || j.patience > 0 || other.outruns(own) || !offered.Contains(j.brings()) {
			kept = append(kept, j)
			continue
		}
		theirs, fromSlow = append(theirs, j), fromSlow && (j.from.slow || own.outruns(other))
	}
	if len(theirs) == 0 {
		return nil
	}
	needed, before := broughtBy(theirs), bytesOf(theirs)
	var left []job
	if !fromSlow && before > s.shareBytes {
		lower := extent.UpTo(middleKey(theirs))
		for _, j := range theirs {
			left = j.appendSlices(left, extent.Ranges{lower})
		}
		mine = cover(needed.Subtract(broughtBy(left)), s)
	}
	if len(mine) == 0 || !aboutAsCheap(bytesOf(left)+bytesOf(mine), before) {
		left, mine = nil, cover(needed, s)
	}
	if after := bytesOf(left) + bytesOf(mine); !aboutAsCheap(after, before) && (!fromSlow || after > slowCost*before) {
		return nil
	}
	c.jobs = kept
	c.add(slices.Concat(left, mine), q.budget)
	return mine
}

// overtake stops the batches whose rest a source with room would bring far sooner, and gives it that.
// That source gets twice as long, or two whose records flatter them would stop each other for ever.
func (q *queue) overtake(now time.Duration, d *deal) (gave bool) {
	for _, b := range q.batches {
		if b.state != waiting {
			continue
		}
		soFar, age := b.bestSpeed(now), now-b.began
		if slices.ContainsFunc(b.jobs[b.done:], func(j job) bool { return age < j.patience }) {
			continue
		}
		canHelp := func(s *source) bool {
			return s.node != b.node && d.copies[s.node] < batchesPerSource && q.mayRelieve(s, now) && q.likelySpeed(s.node, b.node).outruns(soFar)
		}
		if jobs, ok := replace(b.jobs[b.done:], canHelp); ok {
			b.stop()
			for _, j := range jobs {
				j.cycle.ends, j.patience = max(j.cycle.ends, now+reliefEvery), 2*age
				j.cycle.add([]job{j}, q.budget)
			}
			gave = true
		}
	}
	return gave
}

// replace returns jobs that bring the same as old from other sources, if most of it can be had at a fair price.
// The rest is left to a later cycle.
func replace(old []job, usable func(*source) bool) (jobs []job, ok bool) {
	total, replaced := bytesOf(old), int64(0)
	for len(old) > 0 {
		c, n := old[0].cycle, 1
		for n < len(old) && old[n].cycle == c {
			n++
		}
		if i := slices.IndexFunc(c.sources, usable); i >= 0 {
			instead := c.sources[i].inPlaceOf(old[:n])
			for _, j := range instead {
				j.cycle = c
				jobs = append(jobs, j)
			}
			if len(instead) > 0 {
				replaced += bytesOf(old[:n])
			}
		}
		old = old[n:]
	}
	return jobs, len(jobs) > 0 && 2*replaced >= total
}

// inPlaceOf returns jobs for s that bring all that some jobs of one cycle do, or nil if it cannot at a fair price.
// It may have in its log what the other source has flushed.
func (s *source) inPlaceOf(old []job) (jobs []job) {
	for _, j := range old {
		if j.cargo == nil {
			break
		} else if like, ok := s.shipmentLike(j); ok {
			jobs = append(jobs, like)
		}
	}
	if len(jobs) > 0 { // any others are left to the next cycle
		return jobs
	}
	needed := broughtBy(old)
	if old[0].slice != nil || !s.Logged.Contains(needed) {
		jobs, needed = cover(needed.Intersect(s.covered()), s), needed.Subtract(s.covered())
	}
	if !needed.IsEmpty() {
		jobs = append(jobs, job{from: s, writes: needed, bytes: s.logBytesOf(needed)})
	}
	if !s.Logged.Contains(needed) || bytesOf(jobs) > slowCost*bytesOf(old)+callBytes {
		return nil
	}
	return jobs
}

// brings returns the wanted writes that a job fetches.
func (j job) brings() extent.Extent {
	if j.slice == nil {
		return j.writes
	}
	return supplied(j.slice).Intersect(j.from.want.Extent)
}

func broughtBy(jobs []job) extent.Extent {
	extents := make([]extent.Extent, len(jobs))
	for i, j := range jobs {
		extents[i] = j.brings()
	}
	return extent.UnionAll(extents...)
}
