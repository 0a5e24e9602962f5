package pushdown

import "math"

// exactWhole is the size below which whole numbers add up with no rounding.
const exactWhole = 1 << 53

// compensated is a sum, and what rounding has taken from it. While it is finite, both are bit for bit those of the engine.
type compensated struct{ sum, carry float64 }

func (c compensated) plus(v float64) compensated {
	sum := c.sum + v
	taken := sum - c.sum
	return compensated{sum, c.carry + ((c.sum - (sum - taken)) + (v - taken))}
}

// isSettled reports whether adding the same n values in any other order would round to the same total.
// A compensated sum is within (nε)² of the sum of their magnitudes from the true one.
func (c compensated) isSettled(n, magnitude float64) bool {
	doubt := 4 * (n / exactWhole) * (n / exactWhole) * magnitude
	return c.sum+(c.carry-doubt) == c.sum+(c.carry+doubt)
}

// measure returns the sum of the values' magnitudes, and whether all are whole numbers.
func measure(values []float64) (magnitude float64, whole bool) {
	whole = true
	for _, v := range values {
		if magnitude += math.Abs(v); whole && float64(int64(v)) != v {
			whole = false
		}
	}
	return magnitude, whole
}

func (c compensated) total() float64 { return c.sum + c.carry }

// plusSmall is plus for a value that is no larger than the sum.
func (c compensated) plusSmall(v float64) compensated {
	sum := c.sum + v
	return compensated{sum, c.carry + ((c.sum - sum) + v)}
}

// lanes is how many windows are added up side by side, since each addition must wait for the one before.
const lanes = 4

// sums evaluates sum_over_time or avg_over_time.
func (e *Evaluator) sums(w window, values []float64) error {
	magnitude, whole := measure(values)
	if !(magnitude < hugeValue) {
		return e.callOnRows(w, values)
	}
	spans, mean := e.spansOf(w), e.plan.Func == "avg_over_time"
	exact := whole && magnitude < exactWhole
	sumAt := windowSums(values, spans, exact)
	result := func(step int, s span) float64 {
		c := sumAt(step)
		if n := float64(s.high - s.low); mean {
			return c.sum/n + c.carry/n
		}
		return c.total()
	}
	if !exact {
		return e.eachSlowly(spans, 1, result)
	}
	e.each(spans, result)
	return nil
}

// windowSums returns a function that gives the sum of each step's window, in order. If no sum is rounded, one can slide.
func windowSums(values []float64, spans []span, exact bool) func(step int) compensated {
	if exact {
		var held span
		var sum int64
		return func(step int) compensated {
			s := spans[step]
			sum, held = sum+sumOfWhole(values[held.high:s.high])-sumOfWhole(values[held.low:s.low]), s
			return compensated{sum: float64(sum)}
		}
	}
	var totals [lanes]compensated
	largest, added := largestOf(values), -1
	return func(step int) compensated {
		if first := step - step%lanes; first != added {
			totals, added = addWindows(values, spans[first:min(first+lanes, len(spans))], largest), first
		}
		return totals[step%lanes]
	}
}

// largestOf returns a size from which a sum of some of the values stays at least as large as each.
func largestOf(values []float64) float64 {
	var most uint64 // the bits of positive floats are in their order, and those of negative ones are greater
	for _, v := range values {
		most = max(most, math.Float64bits(v))
	}
	return math.Float64frombits(min(most, math.Float64bits(math.Inf(1))))
}

func sumOfWhole(values []float64) (sum int64) {
	for _, v := range values {
		sum += int64(v)
	}
	return sum
}

// addWindows adds up a few windows. It is given the result of largestOf.
func addWindows(values []float64, spans []span, largest float64) (totals [lanes]compensated) {
	var rest [lanes][]float64
	for i, s := range spans {
		var total compensated
		for ; s.low < s.high && total.sum < largest; s.low++ {
			total = total.plus(values[s.low])
		}
		totals[i], rest[i] = total, values[s.low:s.high]
	}
	shared := min(len(rest[0]), len(rest[1]), len(rest[2]), len(rest[3]))
	a, b, c, d := totals[0], totals[1], totals[2], totals[3]
	bs, cs, ds := rest[1][:shared], rest[2][:shared], rest[3][:shared]
	for i, v := range rest[0][:shared] {
		a, b, c, d = a.plusSmall(v), b.plusSmall(bs[i]), c.plusSmall(cs[i]), d.plusSmall(ds[i])
	}
	for i, total := range [lanes]compensated{a, b, c, d} {
		for _, v := range rest[i][shared:] {
			total = total.plusSmall(v)
		}
		totals[i] = total
	}
	return totals
}
