package pace

import (
	"slices"
	"time"
)

const (
	// Two measurements are of one capacity if each is above alikeShare of the other.
	alikeShare = 0.8
	// minCapacity, in bytes a second, keeps work moving after a disk has hung.
	minCapacity = 32 << 10

	// The limit climbs each period by a step that grows by stepGrowth. From a capacity that has been met only once
	// it starts at boldStep. Otherwise it starts at shyStep, and so comes back to the capacity after about
	// eight seconds, slowly enough that the overshoot delays few requests.
	shyStep, boldStep, maxStep = 0.0005, 0.02, 0.25
	stepGrowth                 = 1.05

	// After a disk was full, the limit waits for its queue to drain: until a calm, or for drainPeriods.
	drainPeriods = 15

	// Requests that are late well below the capacity show that something else delays them. For noisePeriods after
	// that, only a full disk lowers the limit. Otherwise a neighbour's hiccups would keep a low one for ever.
	noisePeriods = 100
	// Work that waits for each piece is slow on a disk that answers late, however little it asks of it.
	// So after maxFutileCuts that have brought no calm, the limit falls only if pieces pile up at the disk.
	maxFutileCuts = 2

	// spanPeriods is how many periods a measurement spans. Caps are enforced in bursts, so one period can mislead.
	spanPeriods = 4
	// A disk counts as full after fullPeriods in a row, so that a hiccup does not. One that delays requests
	// little does only after fastFullPeriods, and most work is over sooner. That is a disk that does more
	// than fastDisk bytes a second, or on which no piece takes longStall.
	fullPeriods, fastFullPeriods = 2, 10
	fastDisk                     = 250 << 20
	// On a disk that does under slowDisk, commits alone may take most of it.
	slowDisk  = 1 << 20
	longStall = 15 * time.Millisecond
)

// shares are of what a disk can do.
type shares struct {
	// usual is where the limit starts, and falls back to.
	usual float64
	// Above near, a late request after a calm means that the disk is full. Below, it has some other cause.
	near float64
}

// Every commit writes, and few queries read from the disk itself, so reads leave less room.
var writeShares, readShares = shares{2.0 / 3, 0.8}, shares{0.8, 0.87}

// observation is what a lane saw in one period.
type observation struct {
	length        time.Duration
	bytes, pieces int64
	// stalled is how long late pieces were at the disk, and held how long the limit kept pieces waiting.
	stalled, held time.Duration
	// longest is the time of the slowest piece.
	longest time.Duration
	// piled is the most bytes that were at the disk beside a piece as it ended.
	piled int64
	// felt says that a request was late.
	felt bool
	// besideQueries says that the pieces were reads, of a disk that queries may read too.
	besideQueries bool
}

// hurt reports whether background work may have delayed a request.
func (o observation) hurt() bool { return o.felt && o.stalled > 0 }

// rate decides how fast background work may use a disk. There is no limit until it has filled the disk and a
// request has felt that. What the disk did then is its capacity, and the limit moves between a share of it and all.
type rate struct {
	// Both are in bytes a second, and zero until then.
	limit, capacity float64
	// confirmed is the last capacity that has been met twice.
	confirmed, step float64
	// harmless is the highest speed that has hurt nobody, since the work last paused.
	harmless float64
	// draining is how many more periods the limit may wait before it climbs.
	draining int
	// noisy is for how many more periods a late request says nothing.
	noisy int
	// futileCuts counts the times that the disk has been full since the last calm.
	futileCuts int
	// recent has the latest periods of unbroken work, the newest last, and full counts the last that were saturated.
	recent []observation
	full   int
}

// interrupt says that the next period does not follow on from the last.
func (r *rate) interrupt() { r.recent, r.full, r.harmless = nil, 0, 0 }

// steer takes in a period, and reports whether that has shown the disk to be full.
func (r *rate) steer(o observation, s shares) bool {
	calm := len(r.recent) == spanPeriods && !slices.ContainsFunc(r.recent, observation.hurt)
	if calm {
		r.harmless = max(r.harmless, speedOf(r.recent))
	} else if r.futileCuts > 0 && r.full > 0 {
		r.harmless = 0 // it is full again at that speed
	}
	r.recent = append(r.recent[max(0, len(r.recent)-spanPeriods+1):], o)
	if r.full++; !r.saturated(o) {
		r.full = 0
	}
	if r.limit > 0 && len(r.recent) == spanPeriods {
		r.capacity = max(r.capacity, speedOf(r.recent))
	}
	if r.noisy = max(r.noisy-1, 0); calm && o.hurt() && r.limit > 0 && r.limit <= s.near*r.capacity {
		r.noisy = noisePeriods
	}
	if calm {
		r.futileCuts = 0
	}
	speed, full := r.speedIfFull()
	switch {
	case full:
		r.futileCuts++
		r.step = boldStep
		if alike(speed, r.capacity) {
			r.step, r.confirmed = shyStep, speed
		}
		r.capacity = max(speed, minCapacity)
		r.limit, r.draining = s.usual*r.capacity, drainPeriods
		r.recent, r.full = nil, 0
	case r.limit == 0:
	case r.draining == 1 && r.limit < slowDisk && r.futileCuts < maxFutileCuts && o.felt && o.stalled >= o.length*9/10:
		// The queue has not drained. The measure counted room that belongs to the requests which were piling up.
		r.futileCuts++
		r.capacity = max(r.limit, minCapacity)
		r.limit, r.draining, r.step = s.usual*r.capacity, drainPeriods, shyStep
	case r.draining > 0 && !calm:
		r.draining--
	case calm && o.hurt() && r.noisy == 0 && r.limit > s.near*r.capacity:
		r.limit, r.step, r.confirmed = s.usual*r.capacity, shyStep, r.capacity
	case o.held > 0:
		r.draining = 0
		r.limit *= 1 + r.step
		r.step = min(r.step*stepGrowth, maxStep)
	}
	return full
}

// saturated reports whether the disk was given more than it could do. Late pieces alone do not show that: others may
// share the disk or the processors. As long as it keeps up with the limit, lowering that would only starve the work.
// But a queue of reads stays at any limit that matches the disk, and queries wait in it, so a few cuts are tried.
func (r *rate) saturated(o observation) bool {
	if r.limit == 0 || o.besideQueries && r.futileCuts < maxFutileCuts {
		return o.stalled >= o.length/4
	}
	if r.futileCuts >= maxFutileCuts && float64(o.piled) < r.limit*period.Seconds() {
		return false
	}
	return o.stalled >= o.length/2 && o.held < o.length*4/5
}

// speedIfFull returns what the disk has been doing, if it has been saturated for long enough and that has hurt.
func (r *rate) speedIfFull() (speed float64, full bool) {
	run := r.recent[max(0, len(r.recent)-r.full):]
	if r.full < fullPeriods || !slices.ContainsFunc(run, observation.hurt) {
		return 0, false
	}
	if speed = speedOf(run); run[0].besideQueries {
		// Reads from memory, and the burst that a cap allows, flatter some periods. A neighbour's hiccup does the opposite.
		least := max(alikeShare*speed, r.harmless)
		if r.confirmed == 0 { // the first reads wait behind those of names and inodes, so a very slow disk is believed only by steps
			least = max(least, slowDisk/float64(1+2*r.futileCuts))
		}
		for i := range run {
			speed = min(speed, speedOf(run[i:i+1]))
		}
		speed = max(speed, least)
	}
	mild := speed > fastDisk || slices.ContainsFunc(run, func(o observation) bool { return o.longest < longStall })
	return speed, !mild || r.full >= fastFullPeriods
}

func alike(a, b float64) bool { return a > alikeShare*b && b > alikeShare*a }

func speedOf(periods []observation) float64 {
	var total observation
	for _, o := range periods {
		total.bytes += o.bytes
		total.length += o.length
	}
	return float64(total.bytes) / total.length.Seconds()
}

// Capacity is what a disk has been found to do, in bytes a second. Zero is not known.
type Capacity struct {
	Reads  int64 `cbor:",omitempty"`
	Writes int64 `cbor:",omitempty"`
}

// IsLike reports whether two capacities differ by too little to matter.
func (c Capacity) IsLike(o Capacity) bool {
	like := func(a, b int64) bool { return a == b || alike(float64(a), float64(b)) }
	return like(c.Reads, o.Reads) && like(c.Writes, o.Writes)
}

// Capacity returns the last that was measured twice alike, or else the one that was recalled.
func (b *Budget) Capacity() Capacity {
	of := func(l *lane) int64 {
		l.mu.Lock()
		defer l.mu.Unlock()
		return int64(l.rate.confirmed)
	}
	return Capacity{of(b.reads), of(b.writes)}
}

// Recall takes up the Capacity of an earlier start, so that this one need not fill the disk to learn it.
// If the disk has become faster, the limit climbs past that within ten seconds, and ever faster.
func (b *Budget) Recall(c Capacity) {
	recall := func(l *lane, bytes int64) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if capacity := float64(bytes); bytes >= minCapacity && l.rate.limit == 0 {
			l.rate = rate{limit: l.shares.usual * capacity, capacity: capacity, confirmed: capacity, step: shyStep}
		}
	}
	recall(b.reads, c.Reads)
	recall(b.writes, c.Writes)
}
