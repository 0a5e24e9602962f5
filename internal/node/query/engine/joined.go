package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// Twins are joined afresh for each step, while the engine takes one series for all steps. So an instant selector gets a
// series that was made for its steps, and a function of a range is handed each window in place of what the engine has cut.

// use is how the engine looks at a selector: at the width milliseconds up to first, and up to each step after it until last.
type use struct {
	first, last, step, width int64
	// ahead is how far it also looks beyond each of those times.
	ahead int64
	// ranged says that it takes all rows there, and byFunction that a function does.
	ranged, byFunction bool
	// byInfo says that it is info's own, which looks only at the time of the latest row.
	byInfo bool
	// withoutBuckets says that only histograms' counts and sums are asked for.
	withoutBuckets bool
	// smoothed is the selector, if it is a smoothed one with no range.
	smoothed *parser.VectorSelector
}

// findUses returns the use of each selector, by its first matcher.
func findUses(stmt *parser.EvalStmt) map[*labels.Matcher]use {
	found := map[*labels.Matcher]use{}
	parser.Inspect(stmt.Expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		u := use{first: engineMillis(stmt.Start), last: engineMillis(stmt.End), step: max(stmt.Interval.Milliseconds(), 1), width: stmt.LookbackDelta.Milliseconds()}
		lookback, offset := u.width, selector.OriginalOffset
		for _, outer := range path {
			switch outer := outer.(type) {
			case *parser.SubqueryExpr:
				u.enter(outer)
			case *parser.MatrixSelector:
				if u.ranged, u.width = true, outer.Range.Milliseconds(); selector.Anchored || selector.Smoothed {
					u.width += lookback
				}
			case *parser.Call:
				u.byFunction = true
			}
		}
		switch {
		case len(path) > 0 && isTimestamp(path[len(path)-1]):
			// The engine then does not smooth, and beside an @ it applies the offset only to what is read.
			if selector.Timestamp != nil {
				offset = 0
			}
		case selector.Smoothed:
			if u.ahead = lookback; !u.ranged {
				u.smoothed = selector
			}
		}
		u.withoutBuckets = selector.SkipHistogramBuckets
		u.move(selector.Timestamp, offset)
		found[selector.LabelMatchers[0]] = u
		return nil
	})
	return found
}

func isTimestamp(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && call.Func.Name == "timestamp"
}

// enter narrows a use to the steps of a subquery, which are the multiples of its interval.
func (u *use) enter(subquery *parser.SubqueryExpr) {
	u.move(subquery.Timestamp, subquery.OriginalOffset)
	u.step = cmp.Or(subquery.Step, defaultSubqueryStep).Milliseconds()
	after := u.first - subquery.Range.Milliseconds()
	u.first = after - (after%u.step+u.step)%u.step + u.step
}

// move applies the modifiers @ and offset.
func (u *use) move(at *int64, offset time.Duration) {
	back := offset.Milliseconds()
	if at != nil {
		// The engine adds the distance from the first step to the offset, and only then drops what is below a millisecond.
		switch rest, total := offset%time.Millisecond, back+u.first-*at; {
		case rest > 0 && total < 0:
			back++
		case rest < 0 && total > 0:
			back--
		}
		u.first, u.last = *at, *at
	}
	u.first, u.last = u.first-back, u.last-back
}

// present makes a series of joined twins.
func (u use) present(s *series, joined *pairs.Joined) {
	switch {
	case u.byInfo:
		s.samples = u.sightings(joined)
	case !u.ranged:
		s.joined = joined
		s.samples, s.hints = u.latest(joined)
	case u.byFunction:
		times := joined.Times() // only so that the function is called
		s.joined, s.samples = joined, &rows.Samples{Times: times, Values: make([]uint64, len(times))}
	default:
		s.samples = joined.Rows(u.last-u.width, u.last+u.ahead)
		s.hints = joined.Hints()
	}
	joined.Forget()
}

// latest returns rows in which the engine finds at each step what the twins have there. The row
// before one of those is not the scrape before it, so each comes with what its own twin says of a reset.
func (u use) latest(joined *pairs.Joined) (samples *rows.Samples, hints []histogram.CounterResetHint) {
	samples = new(rows.Samples)
	var shown pairs.Row
	showing := false
	for t := u.first; t <= u.last; t += u.step {
		row, found := joined.Latest(t-u.width, t)
		switch {
		case found && (!showing || row != shown):
			at := row.Time
			if t > u.first {
				at = max(at, t-u.step+1) // the step before must not see it
			}
			samples.Append(at, row.Value, row.Extra)
		case !found && showing:
			samples.Append(t, value.StaleNaN, "")
		}
		if shown, showing = row, found; len(hints) < samples.Len() {
			hints = append(hints, row.Hint)
		}
	}
	return samples, hints
}

// sightings returns a row for each of any twin's, and a stale marker at each step at which the series has ended.
// Of two versions of a target info takes the one with the later row, so none may be moved.
func (u use) sightings(joined *pairs.Joined) *rows.Samples {
	samples, times, showing := new(rows.Samples), joined.Times(), false
	for t := u.first; t <= u.last; t += u.step {
		for ; len(times) > 0 && times[0] <= t; times, showing = times[1:], true {
			samples.Append(times[0], 0, "")
		}
		if _, found := joined.Latest(t-u.width, t); showing && !found {
			samples.Append(t, value.StaleNaN, "")
			showing = false
		}
	}
	return samples
}

// The engine has no other way to give a function its own input than this table, which is read by all queries.
func init() {
	for name, call := range promql.FunctionCalls {
		if arg := slices.Index(parser.Functions[name].ArgTypes, parser.ValueTypeMatrix); arg >= 0 && call != nil {
			promql.FunctionCalls[name] = yielding(withJoinedWindows(name, arg, call))
		}
	}
	promql.FunctionCalls["timestamp"] = withStoredTimes(promql.FunctionCalls["timestamp"])
	for _, name := range []string{"sort_by_label", "sort_by_label_desc"} {
		promql.FunctionCalls[name] = yieldingSort(promql.FunctionCalls[name])
	}
	promql.FunctionCalls[pacedPrefix+"label_replace"] = relabelling(replacedValue)
	promql.FunctionCalls[pacedPrefix+"label_join"] = relabelling(joinedValue)
}

// withJoinedWindows wraps a function, one of whose arguments is a range.
func withJoinedWindows(name string, arg int, call promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if ranged, ok := args[arg].(*parser.MatrixSelector); ok && len(window) == 1 {
			if joined, after, until := findJoined(ranged.VectorSelector, window[0].Metric, helper.Ts); joined != nil {
				join := joined.Points
				if selector := ranged.VectorSelector.(*parser.VectorSelector); selector.Anchored || selector.Smoothed {
					join = joined.PointsAround
				}
				points := join(name, after, until)
				if len(points.Floats)+len(points.Histograms) == 0 {
					return helper.Out, nil
				}
				points.Metric = window[0].Metric
				result, notes := call(vectors, promql.Matrix{points}, args, helper)
				if joined.Unseen {
					notes.Add(pairs.ErrUnseen)
				}
				return result, notes
			}
		}
		return call(vectors, window, args, helper)
	}
}

// withStoredTimes wraps timestamp, since use.latest may have moved a row.
func withStoredTimes(call promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		for i, sample := range vectors[0] {
			if joined, after, until := findJoined(args[0], sample.Metric, helper.Ts); joined != nil {
				row, _ := joined.Latest(after, until)
				vectors[0][i].T = row.Time
			}
		}
		return call(vectors, window, args, helper)
	}
}

// findJoined returns the twins of a selector's series, if it has any, and the window at which the selector looks in a step.
func findJoined(expr parser.Expr, metric labels.Labels, step int64) (_ *pairs.Joined, after, until int64) {
	selector, ok := expr.(*parser.VectorSelector)
	if !ok {
		return nil, 0, 0
	}
	set, ok := selector.UnexpandedSeriesSet.(*seriesSet)
	if !ok || !set.paired {
		return nil, 0, 0
	}
	i, found := slices.BinarySearchFunc(set.series, metric, func(s series, metric labels.Labels) int { return labels.Compare(s.labels, metric) })
	if !found || set.series[i].joined == nil {
		return nil, 0, 0
	}
	s := &set.series[i]
	if last := s.call.lastJoined; last != nil && last != s.joined {
		last.Forget()
	}
	s.call.lastJoined = s.joined
	u, at := s.call.uses[selector.LabelMatchers[0]], step-selector.Offset.Milliseconds()
	if selector.Timestamp != nil {
		at = u.first
	}
	return s.joined, at - u.width, at + u.ahead
}
