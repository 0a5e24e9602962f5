package pushdown

import (
	"math"
	"math/bits"
	"slices"
)

// quantiles selects in each window where the engine sorts it.
func (e *Evaluator) quantiles(w window, values []float64) error {
	// Where these end up depends on how a window is sorted.
	if slices.ContainsFunc(values, func(v float64) bool { return math.IsNaN(v) || v == 0 && math.Signbit(v) }) {
		return e.callOnRows(w, values)
	}
	return e.eachSlowly(e.spansOf(w), 1, func(_ int, s span) float64 {
		e.floats = append(e.floats[:0], values[s.low:s.high]...)
		rank := e.plan.Param * float64(len(e.floats)-1)
		lower, weight := selectRank(e.floats, int(rank)), rank-math.Floor(rank)
		if weight == 0 {
			return lower
		}
		return lower*(1-weight) + extreme(e.floats[int(rank)+1:], true)*weight
	})
}

// selectRank returns the value that sorting would put at an index, and moves those that would follow it there.
func selectRank(values []float64, rank int) float64 {
	const few = 8
	for tries := 2 * bits.Len(uint(len(values))); len(values) > few && tries > 0; tries-- {
		a, b, c := values[0], values[len(values)/2], values[len(values)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		below := partition(values, pivot)
		if below == 0 {
			if below = partition(values, math.Nextafter(pivot, math.Inf(1))); rank < below {
				return pivot
			}
		}
		if rank < below {
			values = values[:below]
		} else {
			values, rank = values[below:], rank-below
		}
	}
	slices.Sort(values)
	return values[rank]
}

// partition moves the values below a pivot to the front, and counts them. It has no branch to mispredict.
func partition(values []float64, pivot float64) (below int) {
	for i, v := range values {
		values[i], values[below] = values[below], v
		var less int
		if v < pivot {
			less = 1
		}
		below += less
	}
	return below
}
