package prom

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A single step holds all steps of its subqueries, and the bound on those is high where it cannot tell what a filter, a join
// or count_values will give. So large subqueries are computed first, in stretches, and charged for the points that they have.
// The engine then finds a selector in their place.

// retryShare is the fraction of the steps, by its denominator, that is tried next if their subqueries' points do not fit.
const retryShare = 8

// hasLargeSubquery reports whether an expression has a subquery, and one of its steps takes more than a stretch should.
func (e *evaluation) hasLargeSubquery(expr parser.Expr, g grid) bool {
	return len(findSubqueries(&expr)) > 0 && !(e.needs(expr, g)(1) <= e.left()/stretchShare) && !dependsOnStart(expr)
}

// findSubqueries returns the places of those that are within no other.
func findSubqueries(place *parser.Expr) (found []*parser.Expr) {
	switch expr := (*place).(type) {
	case *parser.SubqueryExpr:
		return []*parser.Expr{place}
	case *parser.StepInvariantExpr:
		return findSubqueries(&expr.Expr)
	case *parser.AggregateExpr:
		found = findSubqueries(&expr.Param)
	}
	for _, operand := range operands(*place) {
		found = append(found, findSubqueries(operand)...)
	}
	return found
}

// run evaluates an expression whose selectors have been read.
func (e *evaluation) run(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	if !e.hasLargeSubquery(expr, g) {
		return e.runStretches(ctx, expr, g, into)
	}
	var oneStep int64 // what the subqueries of a single step took, once that is known
	for count := g.count; g.count > 0; {
		some := g.first(count)
		switch bytes, fitted, err := e.runOnComputed(ctx, expr, some, oneStep, into); {
		case err != nil:
			return err
		case fitted:
			if g = g.after(some.count); some.count == 1 && oneStep == 0 {
				oneStep, count = bytes+1, g.count // more steps may add little to that
			}
		default:
			// The engine holds dense points in less room, and may so take more steps at once.
			count = max(some.count/retryShare, 1)
			if plain, cost := e.planStretch(expr, g); some.count == 1 || plain > count && float64(cost.Bytes) <= e.left() {
				return e.runStretches(ctx, expr, g, into)
			}
		}
	}
	return nil
}

// runOnComputed computes an expression's subqueries for some steps and, if they fit, the expression. It returns their memory.
func (e *evaluation) runOnComputed(ctx context.Context, expr parser.Expr, g grid, oneStep int64, into *gathered) (bytes int64, fitted bool, _ error) {
	points, mostBytes := e.newShare(), int64(0)
	defer points.refund()
	if g.count > 1 {
		mostBytes = (int64(e.left())+oneStep)/2 + 1 // the rest is for the stretches and the answer
	}
	for _, place := range findSubqueries(&expr) {
		subquery, result := (*place).(*parser.SubqueryExpr), &gathered{share: points, mostBytes: mostBytes}
		if inner := g.ofSubquery(subquery); inner.count > 0 {
			if err := e.run(ctx, subquery.Expr, inner, result); errors.Is(err, errTooManySteps) || errors.Is(err, errTooLarge) {
				return 0, false, nil
			} else if err != nil {
				return 0, false, err
			}
		}
		name := &labels.Matcher{Name: rows.MetricName}
		e.selected[name] = asComputed(result.sorted())
		*place = &parser.MatrixSelector{Range: subquery.Range, VectorSelector: &parser.VectorSelector{
			LabelMatchers: []*labels.Matcher{name}, OriginalOffset: subquery.OriginalOffset, Timestamp: subquery.Timestamp,
		}}
		defer func() { *place = subquery; delete(e.selected, name) }()
	}
	points.refundPoints() // the limit on samples is the engine's to keep now
	return points.taken.Bytes, true, e.runStretches(ctx, expr, g, into)
}

// ofSubquery returns the steps of a subquery that these steps look at.
func (g grid) ofSubquery(subquery *parser.SubqueryExpr) grid {
	u := use{first: g.start, last: g.last()}
	if u.enter(subquery); u.last < u.first {
		return grid{}
	}
	return grid{u.first, u.step, int((u.last-u.first)/u.step) + 1}
}

// asComputed returns a subquery's result as a selector's series.
func asComputed(result promql.Matrix) *selected {
	all := make([]series, len(result))
	var ofAll bucketSet
	for i := range result {
		all[i] = series{labels: result[i].Metric, computed: &result[i]}
		var buckets bucketSet
		for j, p := range result[i].Histograms {
			buckets.add(p.H)
			all[i].histogramBytes = max(all[i].histogramBytes, float64(p.H.Size()))
			// As in the engine: a hint spoke of a neighbour that the subquery may have passed over.
			if slices.Contains([]histogram.CounterResetHint{histogram.CounterReset, histogram.NotCounterReset}, p.H.CounterResetHint) {
				h := *p.H
				h.CounterResetHint, result[i].Histograms[j].H = histogram.UnknownCounterReset, &h
			}
		}
		all[i].allBucketsBytes = buckets.bytes()
		ofAll.addSet(&buckets)
	}
	return &selected{series: all, bucketsBytes: ofAll.bytes(), computed: true}
}
