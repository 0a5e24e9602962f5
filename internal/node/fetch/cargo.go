package fetch

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Writes that no source has in parts can come in three ways. By id, both ends decode them, which suits a few. A flush costs its source
// microseconds for each series. Shipped log records cost a copy, but are two to five times as large as parts, which a slow receiver feels.

const (
	// A row that is sent by id, with its labels, costs about as much as shipping the definitions of seriesPerRow series.
	seriesPerRow = 8
	// labelsShrink is about how many times smaller definitions are once compressed, and partSeriesBytes their size in a part.
	labelsShrink, partSeriesBytes = 4, 16
	// A heal by flushes takes about this long for each series and row, divided by the processors of one source.
	flushPerSeries, flushPerRow = 3 * time.Microsecond, 25 * time.Nanosecond
	// A flush must be expected to save a quarter of its time and flushMargin, since it also takes the source's processors.
	flushMargin = 50 * time.Millisecond
	// The speed of the receiver counts once it has been measured for measuredAfter, and until it has had no shipment for measuredFor.
	measuredAfter, measuredFor = 400 * time.Millisecond, time.Minute
	// Nor does it count while the sources compute for over one part in computingShare of a parcel's time.
	computingShare = 3
	// unshippedFor is how long a cell comes in another way from a source whose shipment of it was given up.
	unshippedFor = 30 * time.Second
)

// shipping is what decides whether a source's log is shipped. The zero value never has it shipped.
type shipping struct {
	// room is the most bytes that may come.
	room int64
	// many says that the source has so many rows for all the wants together that even a small cell's are shipped.
	many bool
	// speed is this node's, in bytes a second, or 0 if that is not known or does not matter.
	speed      float64
	processors int
}

// cargo is the size of a shipment, and what would be done in its place.
type cargo struct {
	rows, bytes, labelBytes int64
	// flushTime is 0 if no flush would. partBytes is the size of what that would make.
	flushTime time.Duration
	partBytes int64
}

// tooSlowAt reports whether a flush would be done sooner than a share of the shipment, at so many bytes a second.
func (c *cargo) tooSlowAt(speed, share float64) bool {
	more := share*float64(c.bytes+c.labelBytes/labelsShrink) - float64(c.partBytes)
	return speed > 0 && c.flushTime > 0 && more/speed > (c.flushTime+c.flushTime/4+flushMargin).Seconds()
}

// cargoOf returns the writes of e that the source can ship, and about how large they are.
func (s *source) cargoOf(e extent.Extent) (writes extent.Extent, c cargo) {
	for _, stock := range s.Shippable.Stocks {
		if some := stock.Writes.Intersect(e); !some.IsEmpty() {
			share := float64(some.IDs().Count()) / float64(stock.Writes.IDs().Count())
			c.rows, c.bytes = c.rows+int64(share*float64(stock.Rows)), c.bytes+int64(share*float64(stock.Bytes))
			writes, c.labelBytes = writes.Union(some), c.labelBytes+stock.LabelBytes
		}
	}
	return writes, c
}

// hasFewRows reports whether e has so few rows for the series on its keys that sending it by id is cheaper than all else.
func (s *source) hasFewRows(e extent.Extent) bool {
	writes, c := s.cargoOf(e)
	return c.rows*seriesPerRow < s.Shippable.Series && writes.Contains(e)
}

// shipmentOf returns the job that ships what the source can of e, if that is the best way to get it from there.
func (s *source) shipmentOf(e extent.Extent) (job, bool) {
	// What a short offer left out is neither covered nor unflushed, and waits for a later one.
	writes, c := s.cargoOf(e.Intersect(s.covered().Union(s.Unflushed)))
	unflushed := writes.Intersect(s.Unflushed)
	if heads := s.Shippable; s.mayFlush && s.paysToFlush(unflushed) {
		c.flushTime = (time.Duration(heads.Series)*flushPerSeries + time.Duration(heads.Rows)*flushPerRow) / time.Duration(max(s.shipping.processors, 1))
		c.partBytes = heads.Series*partSeriesBytes + heads.Rows*partRowBytes
	}
	j := job{from: s, writes: writes, cargo: &c, bytes: c.bytes + c.labelBytes}
	worth := s.shipping.many || s.paysToFlush(writes)
	return j, worth && !writes.IsEmpty() && j.bytes <= s.shipping.room && !s.hasFewRows(writes) && !c.tooSlowAt(s.shipping.speed, 1)
}

// shipmentLike returns the job with which the source does another's shipment. Two logs never end
// at quite the same write, so it may leave a few to the next cycle.
func (s *source) shipmentLike(j job) (job, bool) {
	like, ok := s.shipmentOf(j.writes)
	like.cycle, like.patience = j.cycle, j.patience
	return like, ok && aboutAsCheap(j.cargo.rows, like.cargo.rows)
}

// shipmentFor returns the job that ships what no source has of want in parts, from the first source that has about the most.
func shipmentFor(want extent.Extent, sources []*source) (best job, found bool) {
	var needed *extent.Extent
	for _, s := range sources {
		if len(s.Shippable.Stocks) == 0 {
			continue
		} else if needed == nil {
			needed = new(want.Subtract(inRichParts(want, sources)))
		}
		if j, ok := s.shipmentOf(*needed); ok && (!found || !aboutAsCheap(j.cargo.rows, best.cargo.rows)) {
			best, found = j, true
		}
	}
	return best, found
}

// bySegment cuts a large shipment where its source's segments end, so that several batches and both sources can share it.
// That costs little, since each segment has its own labels. The pieces share what a flush would take, by their size.
func (j job) bySegment() (jobs []job) {
	if j.bytes <= slicesPerCommit*j.from.sliceBytes {
		return []job{j}
	}
	left := j.writes
	for _, stock := range j.from.Shippable.Stocks {
		if writes, c := j.from.cargoOf(left.Intersect(stock.Writes)); !writes.IsEmpty() {
			share := float64(c.bytes) / float64(max(j.cargo.bytes, 1))
			c.flushTime, c.partBytes = time.Duration(share*float64(j.cargo.flushTime)), int64(share*float64(j.cargo.partBytes))
			jobs, left = append(jobs, job{from: j.from, writes: writes, cargo: &c, bytes: c.bytes + c.labelBytes}), left.Subtract(writes)
		}
	}
	return jobs
}

// route is one cell from one source.
type route struct {
	cell
	node quorum.NodeID
}

// allowShipping gives the sources of some wants their terms for shipping.
func (f *Fetcher) allowShipping(offers [][]*source) {
	rows := map[quorum.NodeID]int64{}
	for _, sources := range offers {
		for _, s := range sources {
			if len(s.Shippable.Stocks) > 0 {
				rows[s.node] += s.rowsOf(s.Unflushed.Intersect(s.Logged))
			}
		}
	}
	if len(rows) == 0 {
		return
	}
	// Several are shipped at once. Each reserves its room only as it begins.
	room, now := f.store.RoomToAdopt()/shipmentsPerSource, f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	q := &f.queue
	maps.DeleteFunc(q.unshipped, func(_ route, till time.Duration) bool { return till <= now })
	for _, sources := range offers {
		for _, s := range sources {
			if _, barred := q.unshipped[route{s.want.cell(), s.node}]; barred {
				continue
			}
			s.shipping = shipping{room: room, many: rows[s.node] > s.flushRows, processors: f.cfg.Processors}
			if s.want.Urgency != Bulk { // nobody waits for a move, and its source may be short of processors
				s.shipping.speed = q.intake.speed(now)
			}
		}
	}
}

// replanSlowShipments gives up the waiting jobs of the cycles whose shipments a flush would beat, at the speed that has been measured since.
func (q *queue) replanSlowShipments(now time.Duration) {
	speed := q.intake.speed(now)
	for _, c := range q.cycles {
		if c.want.Urgency != Bulk && slices.ContainsFunc(c.jobs, func(j job) bool { return j.cargo != nil && j.cargo.tooSlowAt(speed, 1) }) {
			c.outdated, c.jobs = true, nil
		}
	}
}

// intake measures how fast this node takes bytes in, by all batches together, while it has urgent shipments under way.
type intake struct {
	// total counts all that has been fetched.
	total   *atomic.Int64
	running int
	// bytes came while it was busy, up to the uptime at, when the total was seen.
	bytes, seen int64
	busy, at    time.Duration
	// underWay adds up how long parcels took from their call until their turn to be written, and computing their sources' part in that.
	underWay, computing time.Duration
}

// change counts a shipment that begins, or with -1 one that ends.
func (in *intake) change(by int, now time.Duration) {
	total := in.total.Load()
	if in.running > 0 {
		in.bytes, in.busy = in.bytes+total-in.seen, in.busy+now-in.at
	} else if now > in.at+measuredFor {
		*in = intake{total: in.total}
	}
	in.running, in.seen, in.at = in.running+by, total, now
}

// speed returns bytes a second, or 0 if that is not known. It is not while the sources' processors
// are the limit, as they are for the labels with which every shipment begins. A flush would need far more of them.
func (in intake) speed(now time.Duration) float64 {
	if in.change(0, now); in.busy < measuredAfter || computingShare*in.computing > in.underWay {
		return 0
	}
	return float64(in.bytes) / in.busy.Seconds()
}
