package pushdown

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/promql"
)

// The functions here give the engine's results bit for bit, with less work for each window.

// window slides over a series. It holds the samples from low up to high, which
// are those after end less the plan's Window, and not after end.
type window struct {
	times     []int64
	plan      *Plan
	counts    *Counts
	end       int64
	low, high int
	// stride is how many samples the last step added. The next usually adds as many.
	stride int
}

func (w *window) advance() {
	w.end += w.plan.Step
	seen := w.high
	w.high = w.firstAfter(w.high, w.end)
	w.stride = w.high - seen
	w.low = w.firstAfter(w.low, w.end-w.plan.Window)
	if w.plan.Func != "" {
		w.counts.Add(Counts{Read: int64(w.high - max(w.low, seen)), Used: int64(w.high - w.low)})
	}
}

func (w *window) firstAfter(from int, t int64) int {
	times := w.times
	if guess := from + w.stride - 2; guess > from && guess < len(times) && times[guess] <= t {
		from = guess + 1
	}
	for from < len(times) && times[from] <= t {
		from++
	}
	return from
}

// span is the samples of one window, from low up to high.
type span struct{ low, high int }

// spansOf returns the span of each step.
func (e *Evaluator) spansOf(w window) []span {
	e.spans = e.spans[:0]
	for range e.aggregates {
		w.advance()
		e.spans = append(e.spans, span{w.low, w.high})
	}
	return e.spans
}

func asFloats(bits []uint64) []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(bits))), len(bits))
}

// each sets the result of each step whose window has a sample.
func (e *Evaluator) each(spans []span, result func(step int, s span) float64) {
	for i, s := range spans {
		if s.low < s.high {
			e.aggregates[i] = Aggregate{Value: result(i, s), Count: 1}
		}
	}
}

// eachSlowly is each for a function that looks at all of a window, and needs at least so many samples.
func (e *Evaluator) eachSlowly(spans []span, least int, result func(step int, s span) float64) error {
	for i, s := range spans {
		if s.high-s.low < least {
			continue
		}
		e.aggregates[i] = Aggregate{Value: result(i, s), Count: 1}
		if err := e.visit(s.high - s.low); err != nil {
			return err
		}
	}
	return nil
}

// apply evaluates the plan's function on each window.
func (e *Evaluator) apply(w window, values []float64) error {
	switch e.plan.Func {
	case "rate", "increase", "delta":
		return e.extrapolate(w, values)
	case "count_over_time":
		e.each(e.spansOf(w), func(_ int, s span) float64 { return float64(s.high - s.low) })
	case "present_over_time":
		e.each(e.spansOf(w), func(int, span) float64 { return 1 })
	case "last_over_time":
		e.each(e.spansOf(w), func(_ int, s span) float64 { return values[s.high-1] })
	case "resets":
		e.countMarks(w)
	case "changes":
		e.marks = appendChanges(e.marks[:0], values)
		e.countMarks(w)
	case "min_over_time", "max_over_time":
		return e.extremes(w, values)
	case "sum_over_time", "avg_over_time":
		return e.sums(w, values)
	case "quantile_over_time":
		return e.quantiles(w, values)
	case "deriv", "predict_linear":
		return e.regress(w, values)
	case "irate", "idelta":
		return e.callUpstream(w.end+e.plan.Step, func(int64) []promql.FPoint {
			w.advance()
			from := max(w.low, w.high-2)
			return e.pointsOf(w.times[from:w.high], values[from:])
		})
	default:
		return e.callOnRows(w, values)
	}
	return nil
}

// appendResets appends the indexes of the samples after which a counter fell.
func appendResets(marks []int, values []float64) []int {
	previous := values[0]
	for i, v := range values[1:] {
		if v < previous {
			marks = append(marks, i)
		}
		previous = v
	}
	return marks
}

func appendChanges(marks []int, values []float64) []int {
	for i, v := range values[1:] {
		if v != values[i] && (!math.IsNaN(v) || !math.IsNaN(values[i])) {
			marks = append(marks, i)
		}
	}
	return marks
}

// countMarks counts the marked samples of each window, but for its last.
func (e *Evaluator) countMarks(w window) {
	e.each(e.spansOf(w), func(_ int, s span) float64 {
		first, _ := slices.BinarySearch(e.marks, s.low)
		end, _ := slices.BinarySearch(e.marks, s.high-1)
		return float64(end - first)
	})
}

// extremes cuts the series at the ends of all windows, and looks at the samples between two cuts once.
func (e *Evaluator) extremes(w window, values []float64) error {
	spans, least := e.spansOf(w), e.plan.Func == "min_over_time"
	e.floats = e.floats[:0]
	cut := 0
	renumber := func(end *int) {
		if cut < *end {
			e.floats, cut = append(e.floats, extreme(values[cut:*end], least)), *end
		}
		*end = len(e.floats)
	}
	opened := 0
	for i := range spans {
		for ; opened < len(spans) && spans[opened].low <= spans[i].high; opened++ {
			renumber(&spans[opened].low)
		}
		renumber(&spans[i].high)
	}
	return e.eachSlowly(spans, 1, func(_ int, s span) float64 { return extreme(e.floats[s.low:s.high], least) })
}

// extreme returns the least or the greatest value, as the engine does: the first of equals, and NaN only if all are.
func extreme(values []float64, least bool) float64 {
	for len(values) > 1 && math.IsNaN(values[0]) {
		values = values[1:]
	}
	best := values[0]
	for _, v := range values {
		if least && v < best || !least && v > best {
			best = v
		}
	}
	return best
}
