package pairs

import "github.com/prometheus/prometheus/model/histogram"

// amount is a value, or a change in one: a native histogram, or else a float.
type amount struct {
	f float64
	h *histogram.FloatHistogram
}

// size returns the float, or the histogram's count.
func (a amount) size() float64 {
	if a.h != nil {
		return a.h.Count
	}
	return a.f
}

// fellFrom reports whether PromQL would see a reset between an earlier value and this one.
func (a amount) fellFrom(earlier amount) bool {
	if a.h == nil || earlier.h == nil {
		return a.h != earlier.h || a.f < earlier.f
	}
	return a.h.DetectReset(earlier.h)
}

func (a amount) times(factor float64) amount {
	if a.h == nil {
		return amount{f: a.f * factor}
	}
	return amount{h: a.h.Copy().Mul(factor)}
}

// withoutBuckets returns what the engine keeps of a histogram if only its count and sum are asked for.
func (a amount) withoutBuckets() amount {
	if a.h == nil {
		return a
	}
	return amount{h: &histogram.FloatHistogram{CounterResetHint: a.h.CounterResetHint, Schema: a.h.Schema, Count: a.h.Count, Sum: a.h.Sum}}
}

func (a amount) hint() histogram.CounterResetHint {
	if a.h == nil {
		return histogram.UnknownCounterReset
	}
	return a.h.CounterResetHint
}

func (a amount) isGauge() bool { return a.hint() == histogram.GaugeType }

// hintedLike returns a copy that is a gauge if a row is one, and otherwise says that it is no reset, whatever rounding has done.
func (a amount) hintedLike(row amount) amount {
	if a.h == nil {
		return a
	}
	h := *a.h
	if h.CounterResetHint = histogram.NotCounterReset; row.isGauge() {
		h.CounterResetHint = histogram.GaugeType
	}
	return amount{h: &h}
}

// total is a sum of amounts.
type total struct {
	amount
	begun bool
	// mixed says that some could not be added: floats and histograms, or custom and exponential buckets.
	mixed bool
}

func (t *total) add(a amount) {
	switch {
	case !t.begun:
		t.amount, t.begun = a.times(1), true
	case t.h == nil && a.h == nil:
		t.f += a.f
	case t.h == nil || a.h == nil:
		t.mixed = true
	default:
		_, _, _, err := t.h.Add(a.h)
		t.mixed = t.mixed || err != nil
	}
}

// addScaled adds a multiple of another total.
func (t *total) addScaled(other total, factor float64) {
	if t.mixed = t.mixed || other.mixed; other.begun {
		t.add(other.times(factor))
	}
}
