package pushdown

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// extrapolate evaluates rate, increase or delta. The engine walks every window in
// search of counter resets; this finds them once. Each float operation is the
// engine's, in the engine's order, so the results agree bit for bit.
func (e *Evaluator) extrapolate(w window, values []float64) error {
	counter, per := e.plan.Func != "delta", e.plan.per()
	resets := e.marks
	var fit stretch
	for i := range e.aggregates {
		if w.advance(); w.high-w.low < 2 {
			continue
		}
		first, last := w.low, w.high-1
		change := values[last] - values[first]
		for len(resets) > 0 && resets[0] < first {
			resets = resets[1:]
		}
		added := 0
		for ; added < len(resets) && resets[added] < last; added++ {
			change += values[resets[added]]
		}
		if added > 0 { // a gauge may fall at every other row
			if err := e.visit(added); err != nil {
				return err
			}
		}
		// Regular scrapes give one step after another the same shape.
		if s := (shape{w.times[first] - (w.end - e.plan.Window), w.times[last] - w.times[first], w.end - w.times[last], last - first}); s != fit.shape {
			fit = s.stretch(per)
		}
		factor := fit.factor
		if counter {
			factor = fit.counterFactor(values[first], change, per)
		}
		e.aggregates[i] = Aggregate{Value: change * factor, Count: 1}
	}
	return nil
}

// extrapolateTwins is extrapolate for rate or increase over twins, from a step on.
func (e *Evaluator) extrapolateTwins(joined *pairs.Joined, from int) error {
	per := e.plan.per()
	for i := range e.aggregates {
		end := e.plan.at(from + i)
		rise := joined.Rise(end-e.plan.Window, end)
		if rise.Points >= 2 {
			fit := shape{rise.FirstTime - (end - e.plan.Window), rise.LastTime - rise.FirstTime, end - rise.LastTime, rise.Points - 1}.stretch(per)
			e.aggregates[i] = Aggregate{Value: rise.Change * fit.counterFactor(rise.First, rise.Change, per), Count: 1}
		}
		if err := e.visit(rise.Points); err != nil {
			return err
		}
	}
	return nil
}

// per returns what a change is divided by.
func (p *Plan) per() float64 {
	if p.Func == "rate" {
		return (time.Duration(p.Window) * time.Millisecond).Seconds()
	}
	return 1
}

// counterFactor is the factor for a counter, which is not stretched back below zero.
func (s *stretch) counterFactor(first, change, per float64) float64 {
	if change > 0 && first >= 0 {
		// The conversion forbids a fused multiply-add.
		if sinceZero := float64(s.covered * (first / change)); sinceZero < s.before {
			return (s.covered + sinceZero + s.after) / s.covered / per
		}
	}
	return s.factor
}

// shape is where a window's samples lie in it, in milliseconds.
type shape struct {
	leading, spanned, trailing int64
	intervals                  int
}

// stretch is how far the samples' change is carried to each side, in seconds.
type stretch struct {
	shape
	before, covered, after float64
	factor                 float64
}

// stretch reaches each edge of the window that is within about one interval, and
// otherwise takes the series to begin or end half an interval beyond its samples.
func (s shape) stretch(per float64) stretch {
	covered := float64(s.spanned) / 1000
	interval := covered / float64(s.intervals)
	reach := func(millis int64) float64 {
		if seconds := float64(millis) / 1000; seconds < interval*1.1 {
			return seconds
		}
		return interval / 2
	}
	before, after := reach(s.leading), reach(s.trailing)
	return stretch{s, before, covered, after, (covered + before + after) / covered / per}
}
