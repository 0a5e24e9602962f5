package fetch

import "time"

// starvedShare is how much of their time batches must wait for their sources' disks, for those to be what is slow.
// Where sources and receivers are equally busy, it is about half.
const starvedShare = 2.0 / 3

// hunger is how long recent batches of a repair took, and how much of that they waited for their sources' disks.
// A slow link does not count, since another receiver may have a better one.
type hunger struct {
	took, starved time.Duration
	// measuredAt is the uptime at which the last of them ended.
	measuredAt time.Duration
}

func (h *hunger) learn(b *batch, now time.Duration) {
	if b.kind == copying && b.urgency != Bulk {
		*h = hunger{h.took*3/4 + now - b.began, h.starved*3/4 + b.starved, now}
	}
}

func (h hunger) isStarved(now time.Duration) bool {
	return now < h.measuredAt+flightMemory && h.starved.Seconds() > starvedShare*h.took.Seconds()
}

// heldUp notes how long the source says that the awaited call took. It began earlier if it ran ahead of this node's disk.
func (f *Fetcher) heldUp(b *batch, took time.Duration) {
	now := f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	b.starved += min(max(took, 0), now-b.waitingSince)
}

// Starved reports whether this node's repairs have lately gone only as fast as their sources could read.
func (f *Fetcher) Starved() bool {
	now := f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.queue.hunger.isStarved(now)
}
