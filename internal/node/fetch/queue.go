package fetch

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// wantsPerAsk is the most cells that one call for offers covers, and asksAtOnce how many of those are under way.
	wantsPerAsk, asksAtOnce = 64, 4
	// More wants are begun while there are fewer than minCycles, so that many sources
	// have work, or while the jobs ahead of them are within both of the other bounds.
	minCycles, jobsAhead, bytesAhead = 64, 1024, 256 << 20
	// A source runs batchesPerSource batches at once, or more until minBatches run in all. A few
	// keep the disk busy, and more only take cores and fsyncs from requests.
	batchesPerSource, minBatches, maxBatches = 2, 4, 16
	// A shipment waits for six syncs whatever its size, so more of those run at once.
	shipmentsPerSource = 4
	// So many batches may be committing beside those, so that copying does not stop for syncs.
	overlappedCommits = 4
	// jobsPerBatch is the most jobs that share their calls and syncs.
	jobsPerBatch = 64
	// After a cycle that got nowhere, no other begins for a time that doubles between these.
	minRetry, maxRetry = 10 * time.Millisecond, time.Second
)

// queue is the work from its listing to its end, and decides what starts next. It does no I/O.
type queue struct {
	// budget is the bytes of jobs above which no more are planned, or started.
	budget int64
	// room is the bytes of parts that the disk can take. Bulk leaves bulkFloor of them.
	room, bulkFloor int64
	// waiting and cycles have the most urgent first.
	waiting []*Want
	cycles  []*cycle
	asks    int
	batches []*batch
	records map[quorum.NodeID]*record
	flight  flight
	intake  intake
	hunger  hunger
	// unshipped has the uptime until which a cell is not shipped from a source.
	unshipped map[route]time.Duration
	// stored adds up what the batches that have ended added to the store. A source that sifts reads far more.
	stored int64
	// mayLack says that the last listing had rows that are short of a copy, or came too early to tell.
	mayLack bool
	// repairing is what Fetcher.Repairing reports, and has reported since the uptime repairBegan.
	repairing   bool
	repairBegan time.Duration

	throttle   throttle
	retry      sched.Backoff
	pausedTill time.Duration
}

func (q *queue) sortCycles() {
	slices.SortStableFunc(q.cycles, func(a, b *cycle) int { return byUrgency(&a.want, &b.want) })
}

// endCycles removes the cycles that have nothing left to do. It returns the holders
// that have supplied nothing, and whether the wants should be listed again at once.
func (q *queue) endCycles(now time.Duration) (unsupplied []quorum.NodeID, relist bool) {
	q.cycles = slices.DeleteFunc(q.cycles, func(c *cycle) bool {
		if now > c.ends {
			c.jobs = nil
		}
		if c.underWay > 0 || len(c.jobs) > 0 {
			return false
		}
		if c.outcome == fruitless && !c.withdrawn {
			unsupplied = append(unsupplied, c.want.Holders...)
		}
		relist = relist || c.withdrawn || c.outdated || len(q.waiting) == 0 || byUrgency(&c.want, q.waiting[0]) < 0
		return true
	})
	if len(unsupplied) > 0 && now >= q.pausedTill {
		q.pausedTill = now + q.retry.Next(minRetry, maxRetry)
	}
	slices.Sort(unsupplied)
	return slices.Compact(unsupplied), relist
}

// nextAsk begins cycles for the next wants that are at least as urgent as least, if their jobs will soon be needed.
func (q *queue) nextAsk(now time.Duration, least Urgency) (cycles []*cycle) {
	if q.asks == asksAtOnce || now < q.pausedTill || len(q.waiting) == 0 || q.waiting[0].Urgency > least || !q.runsShort(q.waiting[0]) {
		return nil
	}
	for ; len(q.waiting) > 0 && q.waiting[0].Urgency <= least && len(cycles) < wantsPerAsk; q.waiting = q.waiting[1:] {
		cycles = append(cycles, &cycle{want: *q.waiting[0], underWay: 1})
	}
	q.asks++
	q.cycles = append(q.cycles, cycles...)
	q.sortCycles()
	return cycles
}

// runsShort reports whether there is little to do that would go before next.
func (q *queue) runsShort(next *Want) bool {
	var cycles, jobs int
	var bytes int64
	for _, c := range q.cycles {
		if byUrgency(&c.want, next) > 0 {
			break
		}
		cycles, jobs, bytes = cycles+1, jobs+len(c.jobs)+c.underWay, bytes+bytesOf(c.jobs)
		if bytes >= q.budget || cycles >= minCycles && (jobs >= jobsAhead || bytes >= bytesAhead) {
			return false
		}
	}
	return true
}

// load returns the bytes that each source has yet to supply.
func (q *queue) load() map[quorum.NodeID]int64 {
	load := map[quorum.NodeID]int64{}
	for _, c := range q.cycles {
		for _, j := range c.jobs {
			load[j.from.node] += j.bytes
		}
	}
	for _, b := range q.batches {
		load[b.node] += b.bytes
	}
	return load
}

// nextBatches returns the batches to start. Each source that has room takes its own
// jobs, the most urgent first, and then those that others have not got round to.
func (q *queue) nextBatches(now time.Duration, least Urgency) []*batch {
	d := q.newDeal(least)
	q.flight.forget(now)
	d.small = q.inFlight(now)
	d.handFlushes(now)
	d.handShipments(now)
	d.hand(batchesPerSource, maxBatches)
	if q.relieve(now, d) {
		d.hand(batchesPerSource, maxBatches)
	}
	d.relieved = true
	d.hand(batchesPerSource, maxBatches)
	d.hand(minBatches, minBatches)
	for _, b := range d.batches {
		if b.small > 0 {
			b.beside = d.smallUpTo(b.urgency)
		}
	}
	q.throttle.charge(d.bulkBytes)
	q.batches = append(q.batches, d.batches...)
	return d.batches
}

// deal is the batches that are about to start together.
type deal struct {
	*queue
	batches []*batch
	// least is the least urgency that may start, and bulkBytes what has been given of Bulk.
	least     Urgency
	bulkBytes int64
	// These count the running batches too. A flush is only waited for, and so is counted apart.
	copies, flushes map[quorum.NodeID]int
	flushBytes      map[quorum.NodeID]int64
	allCopies       int
	// commits counts the batches that have done with their sources, apart from the rest.
	commits int
	bytes   int64
	// small is the bytes in the flight, by urgency.
	small    [Bulk + 1]int64
	backlogs map[quorum.NodeID]*backlog
	// covered remembers source.covered, which reads every offered block.
	covered map[*source]extent.Extent
	// relieved says that the sources with room have taken over what they can.
	relieved bool
}

// smallUpTo returns the bytes in the flight that are at least so urgent. Others do not hold such work back.
func (d *deal) smallUpTo(u Urgency) (bytes int64) {
	for _, small := range d.small[:u+1] {
		bytes += small
	}
	return bytes
}

// fitsFlight reports whether the flight lets a job begin a batch.
func (d *deal) fitsFlight(j job) bool {
	return j.smallBytes() == 0 || d.smallUpTo(j.cycle.want.Urgency) < d.flight.limit()
}

func (q *queue) newDeal(least Urgency) *deal {
	d := &deal{queue: q, least: least, backlogs: q.backlogs(), copies: map[quorum.NodeID]int{}, flushes: map[quorum.NodeID]int{}, flushBytes: map[quorum.NodeID]int64{}}
	for _, b := range q.batches {
		d.count(b)
		if b.kind != flushing {
			d.bytes += b.bytes
		}
	}
	return d
}

func (d *deal) count(b *batch) {
	if b.kind == flushing {
		d.flushes[b.node]++
		d.flushBytes[b.node] += b.bytes
		return
	}
	if b.state == committing && d.commits < overlappedCommits {
		d.commits++
		return
	}
	d.copies[b.node]++
	d.allCopies++
}

// allows reports whether jobs of the cycle may start.
func (d *deal) allows(c *cycle) bool {
	return c.want.Urgency <= d.least && (c.want.Urgency != Bulk || d.bulkBytes <= d.throttle.burst()) && d.bytes < d.budget
}

// hand gives jobs other than flushes to their sources, within limits on the batches of one source and of all.
func (d *deal) hand(perSource, inAll int) {
	hasRoom := func(b *batch) bool { return len(b.jobs) < jobsPerBatch }
	for _, c := range d.cycles {
		if d.allCopies >= inAll && !slices.ContainsFunc(d.batches, hasRoom) {
			return
		}
		c.jobs = slices.DeleteFunc(c.jobs, func(j job) bool { return j.kind() != flushing && d.give(j, perSource, inAll) })
	}
}

// give starts a job, and reports whether it could.
func (d *deal) give(j job, perSource, inAll int) bool {
	if !d.allows(j.cycle) || j.kind() == copying && j.patience == 0 && d.isOutpaced(j, j.from) {
		return false
	}
	b := d.batchFor(j, perSource, inAll)
	if b == nil {
		return false
	}
	b.jobs, b.bytes = append(b.jobs, j), b.bytes+j.bytes
	b.small, d.small[b.urgency] = b.small+j.smallBytes(), d.small[b.urgency]+j.smallBytes()
	j.cycle.underWay++
	d.noteBegun(j)
	if b.kind == flushing {
		d.flushBytes[b.node] += j.bytes
		return true
	}
	d.bytes += j.bytes
	if j.cycle.want.Urgency == Bulk {
		d.bulkBytes += j.bytes
	}
	return true
}

// batchFor returns a new batch that can take j, if there is or may be one.
func (d *deal) batchFor(j job, perSource, inAll int) *batch {
	node, kind, urgency := j.from.node, j.kind(), j.cycle.want.Urgency
	left, makesParts := d.room-d.bytes-j.bytes, kind != byID && kind != shipped
	if makesParts && left < 0 || (urgency == Bulk || makesParts && j.cycle.want.Floored) && left < d.bulkFloor {
		return nil
	}
	for _, b := range d.batches {
		alike := b.node == node && b.kind == kind && b.urgency == urgency
		if alike && kind != flushing && len(b.jobs) < jobsPerBatch && b.bytes+j.bytes <= j.from.sliceBytes && b.small < d.flight.limit()/batchesInFlight {
			return b
		}
	}
	if kind == flushing && d.flushes[node] >= batchesPerSource || kind != flushing && (d.copies[node] >= perSource || d.allCopies >= inAll) {
		return nil
	}
	if !d.fitsFlight(j) {
		return nil
	}
	b := &batch{node: node, kind: kind, urgency: urgency, window: d.recordOf(node).speed.window()}
	d.count(b)
	d.batches = append(d.batches, b)
	return b
}

// endBatch records how each job of a batch has ended.
func (q *queue) endBatch(b *batch, now time.Duration) {
	q.batches = slices.DeleteFunc(q.batches, func(o *batch) bool { return o == b })
	for i, j := range b.jobs {
		c := j.cycle
		c.underWay--
		if err := b.errs[i]; err == nil {
			c.outcome, q.retry, q.pausedTill = progressed, 0, 0
		} else if !errors.Is(err, errStopped) {
			c.outcome = max(c.outcome, fruitless)
			c.dropJobsOf(b.node)
		}
	}
	if b.kind != flushing {
		r := q.recordOf(b.node)
		r.speed.add(speed{b.got + callCostBytes, now - b.began, b.waited, callCostBytes})
		r.measuredAt = now
		q.flight.learn(b, now)
		q.hunger.learn(b, now)
		if q.stored += b.stored; b.kind == byID && slices.Contains(b.errs, nil) {
			q.stored += b.got
		}
	}
}

// dropJobsOf leaves what a source has yet to do to a later cycle.
func (c *cycle) dropJobsOf(node quorum.NodeID) {
	c.jobs = slices.DeleteFunc(c.jobs, func(j job) bool { return j.from.node == node })
}

// bulkBurst is how much of the bulk rate may start at once.
const bulkBurst = 500 * time.Millisecond

// throttle paces bulk copying. It keeps the bytes that are owed rather than a time to sleep until,
// so that a new rate from control also applies to what was copied under the old one.
type throttle struct {
	owed float64       // bytes
	paid time.Duration // the uptime for which owed holds
	rate int64         // bytes a second since then; 0 is unlimited
}

// settle pays off what the time since the last call has earned, and takes the rate from now on.
func (t *throttle) settle(now time.Duration, rate int64) {
	t.owed = max(t.owed-float64(t.rate)*(now-t.paid).Seconds(), 0)
	t.paid, t.rate = now, rate
	if rate == 0 {
		t.owed = 0
	}
}

// burst returns how many bytes may start at once.
func (t *throttle) burst() int64 {
	if t.rate == 0 {
		return math.MaxInt64
	}
	return int64(float64(t.rate) * bulkBurst.Seconds())
}

func (t *throttle) charge(bytes int64) {
	if t.rate > 0 {
		t.owed += float64(bytes)
	}
}

// wait returns how long to hold bulk copying back before asking again, by when the rate may have changed.
func (t *throttle) wait() time.Duration {
	if t.owed == 0 {
		return 0
	}
	seconds := min(t.owed/float64(t.rate), maxRetry.Seconds())
	return time.Duration(math.Ceil(seconds * float64(time.Second)))
}
