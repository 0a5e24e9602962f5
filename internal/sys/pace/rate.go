package pace

import "time"

const (
	// The limit is one of these shares of what the disk can do: the usual, and the least while requests stay slow.
	usualShare, leastShare = 2.0 / 3, 1.0 / 2
	// Above nearShare, one late commit is taken to mean that the disk is full. Below, it has some other cause.
	nearShare = 0.8
	// minCapacity, in bytes a second, keeps work moving after a disk has hung.
	minCapacity = 256 << 10

	// The limit climbs each period by a step that starts at firstStep and grows by stepGrowth. It so comes back
	// to the disk's capacity after about eight seconds, slowly enough that the overshoot delays few requests.
	firstStep, maxStep = 0.0005, 0.25
	stepGrowth         = 1.05

	// memory is how many periods a measurement spans. Caps are enforced in bursts, so one period can mislead.
	memory = 4
)

// observation is what a lane saw in one period.
type observation struct {
	length time.Duration
	bytes  int64
	// stalled is how long late pieces were at the disk.
	stalled time.Duration
	// felt says that a request was late too, and held that the limit kept a piece waiting.
	felt, held bool
}

// hurt reports whether background work may have delayed a request.
func (o observation) hurt() bool { return o.felt && o.stalled > 0 }

// saturated reports whether the disk was given more than it could do.
func (o observation) saturated() bool { return o.stalled >= o.length/4 }

// rate decides how fast background work may use a disk. There is no limit until it has filled the disk and a
// request has felt that. What the disk did then is its capacity, and the limit moves around two thirds of it.
type rate struct {
	// Both are in bytes a second, and zero until then.
	limit, capacity float64
	step            float64
	// recent has the latest periods of unbroken work, the newest last.
	recent []observation
}

// interrupt says that the next period does not follow on from the last.
func (r *rate) interrupt() { r.recent = nil }

func (r *rate) steer(o observation) {
	r.recent = append(r.recent[max(0, len(r.recent)-memory+1):], o)
	full := r.latest(observation.saturated)
	if r.limit > 0 && len(r.recent) == memory {
		r.capacity = max(r.capacity, speedOf(r.recent))
	}
	switch {
	case r.isFull(full):
		r.capacity = max(speedOf(full), minCapacity)
		r.limit, r.step = usualShare*r.capacity, firstStep
		r.interrupt()
	case r.limit == 0:
	case o.hurt() && r.limit > nearShare*r.capacity:
		r.limit, r.step = usualShare*r.capacity, firstStep
	case len(r.latest(observation.hurt)) == memory:
		r.limit = max(0.9*r.limit, leastShare*r.capacity)
	case o.held:
		r.limit *= 1 + r.step
		r.step = min(r.step*stepGrowth, maxStep)
	}
}

// isFull reports whether a run of saturated periods has hurt, and is too long to be a hiccup of the disk.
func (r *rate) isFull(run []observation) bool {
	return len(run) >= 2 && (run[len(run)-1].felt || run[len(run)-2].felt)
}

// latest returns the longest run of periods, up to the newest, of which all are so.
func (r *rate) latest(so func(observation) bool) []observation {
	first := len(r.recent)
	for first > 0 && so(r.recent[first-1]) {
		first--
	}
	return r.recent[first:]
}

func speedOf(periods []observation) float64 {
	var total observation
	for _, o := range periods {
		total.bytes += o.bytes
		total.length += o.length
	}
	return float64(total.bytes) / total.length.Seconds()
}
