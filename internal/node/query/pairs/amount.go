package pairs

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// amount is the value of a counter, or a change in one: a native histogram, or else a float.
// Arithmetic on two that do not go together gives NaN.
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

// goesWith reports whether the difference between two is finite.
func (a amount) goesWith(b amount) bool {
	if (a.h == nil) != (b.h == nil) || a.h != nil && a.h.UsesCustomBuckets() != b.h.UsesCustomBuckets() {
		return false
	}
	return math.Abs(a.size()-b.size()) <= math.MaxFloat64
}

// fellFrom reports whether PromQL would see a reset between an earlier value and this one.
func (a amount) fellFrom(earlier amount) bool {
	if a.h == nil || earlier.h == nil {
		return a.h != earlier.h || a.f < earlier.f
	}
	return a.h.DetectReset(earlier.h)
}

func (a amount) plus(b amount) amount {
	if a.h == nil && b.h == nil {
		return amount{f: a.f + b.f}
	}
	if a.h != nil && b.h != nil {
		if sum, _, _, err := a.h.Copy().Add(b.h); err == nil {
			return amount{h: sum}
		}
	}
	return amount{f: math.NaN()}
}

func (a amount) minus(b amount) amount { return a.plus(b.times(-1)) }

func (a amount) times(factor float64) amount {
	if a.h == nil {
		return amount{f: a.f * factor}
	}
	return amount{h: a.h.Copy().Mul(factor)}
}

// hinted returns a histogram that tells PromQL whether it follows a reset, since rounding could decide otherwise.
func (a amount) hinted(hint histogram.CounterResetHint) amount {
	if a.h == nil {
		return a
	}
	h := *a.h
	h.CounterResetHint = hint
	return amount{h: &h}
}
