package loadgen

import "math"

// Kind is how a series' values behave.
type Kind uint8

// The kinds, with their share of a pod's series.
const (
	IntegerCounter Kind = iota // 41%
	DecimalCounter             // 9%
	IntegerGauge               // 20%
	Float                      // 5%, at full precision
	Constant                   // 25%
)

// KindOf returns the kind of a series.
func KindOf(series int) Kind { return slots()[series%PodSeries].kind }

// Value returns a row's value.
func (w *Workload) Value(series, step int) float64 {
	return w.signal(series, w.lifeAt(series/PodSeries, step)).at(step)
}

// signal yields the values of one series during one life of its pod.
type signal struct {
	kind  Kind
	shape uint64 // decides the magnitude, which outlives the pod
	key   uint64 // decides the noise
	first int    // the step at which counters were zero
}

func (w *Workload) signal(series int, l life) signal {
	s := signal{
		kind:  KindOf(series),
		shape: w.hash(saltShape, series, 0),
		key:   w.hash(saltValue, series, l.generation),
		first: l.first,
	}
	if w.cfg.Noise {
		s.kind = Float
	}
	return s
}

// at returns the value at a step. Products are converted before they are added
// to, which forbids fused multiply-adds: every architecture gets the same bits.
func (s signal) at(step int) float64 {
	age := uint64(step - s.first)
	switch s.kind {
	case IntegerCounter: // from one event in 64 steps to 8,000 a step
		return math.Floor(s.magnitude(0, 19) / 64 * (float64(age) + s.drift(age)))
	case DecimalCounter: // seconds, counted in hundredths or thousandths
		scale := [...]float64{100, 1000}[s.shape>>8&1]
		return math.Floor(s.magnitude(3, 14)*(float64(age)+s.drift(age))) / scale
	case IntegerGauge: // a count, or bytes in whole pages
		scale := [...]float64{1, 1, 4096}[s.shape>>8%3]
		return math.Floor(s.magnitude(2, 18)/16*(40+s.drift(age))) * scale
	case Float:
		return s.magnitude(0, 16) / 1024 * unit(mix(s.key, age))
	default:
		return [...]float64{0, 0, 0, 1, 1, 1024, 1 << 30, math.Floor(s.magnitude(10, 31))}[s.shape>>8&7]
	}
}

// magnitude returns a number from 2^lo up to 2^hi, about evenly on a log scale.
func (s signal) magnitude(lo, hi uint64) float64 {
	return float64(uint64(1)<<(lo+s.shape>>16%(hi-lo))) * (1 + unit(s.shape))
}

// drift wanders like a random walk, at three time scales, but can be computed
// for any step alone. It falls by less than 1 a step, so age+drift always rises.
func (s signal) drift(age uint64) float64 {
	return float64(0.5*unit(mix(s.key, age))) + float64(0.3*s.wave(age, 8)) + float64(0.2*s.wave(age, 128))
}

// wave joins random heights below period, one every period steps, with straight lines.
func (s signal) wave(age, period uint64) float64 {
	from := unit(mix(s.key+period, age/period))
	to := unit(mix(s.key+period, age/period+1))
	return float64(from*float64(period-age%period)) + float64(to*float64(age%period))
}
