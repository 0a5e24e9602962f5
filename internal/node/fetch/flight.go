package fetch

import "time"

const (
	// flightTime is about how long this node should need to store the small parts that it has under way.
	flightTime = 2 * time.Second
	// leastFlightBytes is allowed on any disk. A commit writes some ten blocks of its own, so with
	// smaller batches a slow disk would seem slower still, and get even smaller ones.
	leastFlightBytes = 768 << 10
	// flightGrowth bounds what one batch can show. A capped disk takes a first burst at any speed.
	flightGrowth = 3
	// flightMemory is how long a bound holds without being tried.
	flightMemory = 10 * time.Second
	// batchesInFlight is how many batches share it, so that the disk has work while one waits for its source.
	batchesInFlight = 3
)

// flight bounds the small parts that are under way, by how fast this node stores them. Their calls run far ahead of
// the disk, so a slow one would take on all of its work at once. It would commit nothing for a long time, hold up other
// receivers at the sources, and go on with shelves that control has given to others. A fast disk never meets the bound.
type flight struct {
	bytes int64
	// triedAt is the uptime at which a batch last ended that had begun beside enough others to show the disk's speed.
	triedAt time.Duration
}

// forget starts again from the least bound, if the present one has not been tried lately. The disk may have
// other work by now, and a rebuild that began with too much would fill its sources' disks all at once.
func (f *flight) forget(now time.Duration) {
	if now > f.triedAt+flightMemory {
		f.bytes = 0
	}
}

func (f flight) limit() int64 { return max(f.bytes, leastFlightBytes) }

// learn takes the time of a batch that has ended. Waiting for the source never lowers the bound, so a slow one holds
// back no other. Nor does it raise the bound, since the disk was writing meanwhile.
func (f *flight) learn(b *batch, now time.Duration) {
	if b.beside == 0 || b.got == 0 {
		return
	}
	if b.beside >= leastFlightBytes/2 {
		f.triedAt = now
	}
	fitsIf := func(took time.Duration) int64 {
		return int64(float64(b.beside) * float64(b.got) / float64(b.bytes) * flightTime.Seconds() / max(took, time.Millisecond).Seconds())
	}
	switch own, fits := now-b.began-b.waited, fitsIf(now-b.began); {
	case own > flightTime:
		f.bytes = min(f.limit(), fitsIf(own))
	case fits > 2*f.limit():
		f.bytes = max(f.limit(), min(fits/2, flightGrowth*b.beside))
	case fits > f.limit():
		f.bytes = (3*f.limit() + fits) / 4
	}
}

// smallBytes returns the size of a job if it is one of those that share their calls, and otherwise 0.
func (j job) smallBytes() int64 {
	if j.kind() != copying || j.bytes >= callBytes {
		return 0
	}
	return j.bytes
}

// inFlight returns the bytes of small parts that have yet to be written, by urgency. Those that a source is late
// with do not count, up to the bound: if all sources are late, their answers will come together.
func (q *queue) inFlight(now time.Duration) (small [Bulk + 1]int64) {
	var excused int64
	for _, b := range q.batches {
		switch {
		case b.state == committing:
		case b.state == waiting && now-b.waitingSince > flightTime && excused < q.flight.limit():
			excused += b.small
		default:
			small[b.urgency] += b.small
		}
	}
	return small
}

// Unwanted returns the bytes that are on their way although they are no longer wanted. What is wanted waits behind them.
func (f *Fetcher) Unwanted() (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.queue.batches {
		for _, j := range b.jobs[b.done:] {
			if j.cycle.withdrawn && b.state != committing {
				bytes += j.bytes
			}
		}
	}
	return bytes
}

// Stored returns the size of all that has been fetched and written since the node started, and how much of it is not held yet.
func (f *Fetcher) Stored() (total, uncommitted int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.queue.batches {
		uncommitted += min(b.written.Load(), b.got)
	}
	return f.queue.stored + uncommitted, uncommitted
}
