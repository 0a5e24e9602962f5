package pushdown

import (
	"math"
	"slices"
)

// regress evaluates deriv or predict_linear.
func (e *Evaluator) regress(w window, values []float64) error {
	const limit = 1e200 // so that no sum of products overflows
	magnitude, whole := measure(values)
	if !(magnitude < limit) {
		return e.callOnRows(w, values)
	}
	spans, predicts, largest, regular := e.spansOf(w), e.plan.Func == "predict_linear", largestOf(values), isRegular(w.times)
	origin := func(step int) int64 {
		if predicts {
			return w.end + int64(step+1)*e.plan.Step + e.plan.Offset
		}
		return w.times[spans[step].low]
	}
	// shapeAt is zero unless it says all that there is to say of a window's times.
	shapeAt := func(step int) shape {
		if !regular || step >= len(spans) || spans[step].high-spans[step].low < 2 {
			return shape{}
		}
		first, last := spans[step].low, spans[step].high-1
		return shape{leading: w.times[first] - origin(step), spanned: w.times[last] - w.times[first], intervals: last - first}
	}
	sumAt := windowSums(values, spans, whole && magnitude < exactWhole)
	var products []compensated // of the next steps
	return e.eachSlowly(spans, 2, func(step int, s span) float64 {
		ys := values[s.low:s.high]
		slope, intercept := 0.0, ys[0]
		if slices.ContainsFunc(ys, func(y float64) bool { return y != intercept }) {
			if len(products) == 0 {
				alike := [][]float64{ys}
				e.axis.set(w.times[s.low:s.high], origin(step), shapeAt(step))
				for next := step + 1; regular && len(alike) < lanes && shapeAt(next) == e.axis.shape; next++ {
					alike = append(alike, values[spans[next].low:spans[next].high])
				}
				products = e.axis.products(alike, largest)
			}
			a, n, sum := &e.axis, float64(len(ys)), sumAt(step).total()
			slope = (products[0].total() - a.sum*sum/n) / (a.squares - a.sum*a.sum/n)
			intercept = sum/n - slope*a.sum/n
		}
		if products = products[min(1, len(products)):]; predicts {
			return slope*e.plan.Param + intercept
		}
		return slope
	})
}

func isRegular(times []int64) bool {
	for i := 2; i < len(times); i++ {
		if times[i]-times[i-1] != times[1]-times[0] {
			return false
		}
	}
	return true
}

// axis is the times of a window, in seconds from some origin, and the sums that a regression takes of them.
// Regular scrapes give one window after another the same.
type axis struct {
	// shape is set if they are evenly spaced.
	shape        shape
	seconds      []float64
	sum, squares float64
}

func (a *axis) set(times []int64, origin int64, of shape) {
	if of == a.shape && of != (shape{}) {
		return
	}
	seconds := slices.Grow(a.seconds[:0], len(times))[:len(times)]
	var sum, squares compensated
	i, largest := 0, furthest(float64(times[0]-origin)/1e3, float64(times[len(times)-1]-origin)/1e3)
	for ; i < len(times) && (math.Abs(sum.sum) < largest || squares.sum < largest*largest); i++ {
		x := float64(times[i]-origin) / 1e3
		seconds[i], sum, squares = x, sum.plus(x), squares.plus(float64(x*x))
	}
	for ; i < len(times); i++ {
		x := float64(times[i]-origin) / 1e3
		seconds[i], sum, squares = x, sum.plusSmall(x), squares.plusSmall(float64(x*x))
	}
	*a = axis{of, seconds, sum.total(), squares.total()}
}

// furthest is largestOf for the times from first to last, if they have one sign.
func furthest(first, last float64) float64 {
	if first < 0 && 0 < last {
		return math.Inf(1)
	}
	return max(-first, last)
}

// products adds up the values of a few windows, each times its time. It is given the result of largestOf.
func (a *axis) products(windows [][]float64, largest float64) []compensated {
	xs, totals := a.seconds, make([]compensated, len(windows))
	largest *= furthest(xs[0], xs[len(xs)-1])
	from := 0
	for small := true; small && from < len(xs); from++ {
		small = false
		for i, ys := range windows {
			totals[i] = totals[i].plus(float64(xs[from] * ys[from]))
			small = small || math.Abs(totals[i].sum) < largest
		}
	}
	if xs = xs[from:]; len(windows) == lanes {
		a, b, c, d := totals[0], totals[1], totals[2], totals[3]
		as, bs, cs, ds := windows[0][from:][:len(xs)], windows[1][from:][:len(xs)], windows[2][from:][:len(xs)], windows[3][from:][:len(xs)]
		for i, x := range xs {
			a, b, c, d = a.plusSmall(float64(x*as[i])), b.plusSmall(float64(x*bs[i])), c.plusSmall(float64(x*cs[i])), d.plusSmall(float64(x*ds[i]))
		}
		return append(totals[:0], a, b, c, d)
	}
	for i, total := range totals {
		for j, y := range windows[i][from:][:len(xs)] {
			total = total.plusSmall(float64(xs[j] * y))
		}
		totals[i] = total
	}
	return totals
}
