package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A single step holds all steps of its subqueries, and the bound on those is high where it cannot tell what a filter, a join
// or count_values will give. So large subqueries are computed first, in stretches, and charged for the points that they have.
// The engine then finds a selector in their place. The same goes for sums of histograms that a join repeats (repeats.go).

// computesFirst reports whether an expression must have something computed first, or can, and one of its steps takes more than a stretch should.
func (e *evaluation) computesFirst(expr parser.Expr, g grid) bool {
	return e.hasDoubtfulSubquery(expr) ||
		len(e.findFirst(&expr, false)) > 0 && !(e.needs(expr, g)(1) <= e.left()/stretchShare) && !dependsOnStart(expr)
}

// hasDoubtfulSubquery reports whether a subquery may not be left to the engine: because that can misplace an @ in it, or because
// it reads histograms. One of its series can have the buckets of many stored ones, for which there is no useful bound.
func (e *evaluation) hasDoubtfulSubquery(expr parser.Expr) (doubtful bool) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok && slices.ContainsFunc(path, isSubquery) {
			read := e.selected[selector.LabelMatchers[0]]
			doubtful = doubtful || read != nil && read.bucketsBytes > 0
		}
		doubtful = doubtful || shiftsAnAt(node, path)
		return nil
	})
	return doubtful
}

// early is an expression that is computed first, and the place that its result takes.
type early struct {
	expr  parser.Expr
	place *parser.Expr
}

// replace puts a selector for a result in the place, and returns its first matcher.
func (e early) replace(result promql.Matrix) *labels.Matcher {
	name := &labels.Matcher{Name: rows.MetricName}
	selector := &parser.VectorSelector{LabelMatchers: []*labels.Matcher{name}}
	if subquery, ok := (*e.place).(*parser.SubqueryExpr); ok {
		forgetResetHints(result)
		selector.OriginalOffset, selector.Timestamp = subquery.OriginalOffset, subquery.Timestamp
		*e.place = &parser.MatrixSelector{Range: subquery.Range, VectorSelector: selector}
	} else { // an instant selector would fill the gaps
		window := &parser.MatrixSelector{Range: time.Millisecond, VectorSelector: selector}
		*e.place = &parser.Call{Func: parser.Functions["last_over_time"], Args: parser.Expressions{window}, PosRange: (*e.place).PositionRange()}
	}
	return name
}

// findFirst returns the subqueries and repeated sums that are within no other. invariant says that place is in a step-invariant expression.
func (e *evaluation) findFirst(place *parser.Expr, invariant bool) (found []early) {
	if isShiftedInfo(*place) {
		return nil
	}
	var sums *parser.Expr
	switch expr := (*place).(type) {
	case *parser.SubqueryExpr:
		return []early{{expr.Expr, place}}
	case *parser.StepInvariantExpr:
		return e.findFirst(&expr.Expr, true)
	case *parser.AggregateExpr:
		found = e.findFirst(&expr.Param, invariant)
	case *parser.BinaryExpr:
		sums = newEstimator(e.Call, e.stmt.LookbackDelta).repeatedSums(expr)
	}
	for _, operand := range operands(*place) {
		switch {
		case operand != sums:
			found = append(found, e.findFirst(operand, invariant)...)
		case invariant: // by itself, it would be right only at the first step
			found = append(found, early{&parser.StepInvariantExpr{Expr: *operand}, operand})
		default:
			found = append(found, early{*operand, operand})
		}
	}
	return found
}

// run evaluates an expression whose selectors have been read.
func (e *evaluation) run(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	if !e.computesFirst(expr, g) {
		return e.runStretches(ctx, expr, g, into)
	}
	var oneStep int64 // what the subqueries of the shortest run took, once that is known
	// plain has the steps that are left to the engine after all.
	var plain grid
	err := g.cut(g.count, func(some, rest grid) (v verdict, _ error) {
		shortest, mostBytes := some.count == 1 || dependsOnStart(expr), int64(0)
		if !shortest {
			mostBytes = (int64(e.left())+oneStep)/2 + 1 // the rest is for the stretches and the answer
		}
		bytes, unfit, err := e.runOnComputed(ctx, expr, some, mostBytes, into)
		switch v.unfit = unfit != nil; {
		case !v.unfit:
			if shortest && oneStep == 0 {
				oneStep, v.next = bytes+1, rest.count // more steps may add little to that
			}
		case e.hasDoubtfulSubquery(expr):
			if shortest {
				err = unfit
			}
		default:
			// The engine holds dense points in less room, and may so take more steps at once.
			left := grid{some.start, g.step, some.count + rest.count}
			if count, cost := e.planStretch(expr, left); shortest || count > shorter(some.count) && float64(cost.Bytes) <= e.left() {
				plain, err = left, unfit
			}
		}
		return v, err
	})
	if plain.count > 0 {
		return e.runStretches(ctx, expr, plain, into)
	}
	return err
}

// runOnComputed computes an expression's subqueries and repeated sums for some steps and, if they fit, the expression.
// It returns their memory, or why they do not fit.
func (e *evaluation) runOnComputed(ctx context.Context, expr parser.Expr, g grid, mostBytes int64, into *gathered) (bytes int64, unfit, _ error) {
	points := e.newShare()
	defer points.refund()
	for _, first := range e.findFirst(&expr, false) {
		place, result := first.place, &gathered{share: points, mostBytes: mostBytes}
		asked, at := *place, grid{g.start, max(g.step, 1), g.count}
		subquery, _ := asked.(*parser.SubqueryExpr)
		if subquery != nil {
			at = g.ofSubquery(subquery)
		}
		if at.count > 0 {
			if err := e.run(ctx, first.expr, at, result); errors.Is(err, errTooManySteps) || errors.Is(err, errTooLarge) {
				return 0, err, nil
			} else if err != nil {
				return 0, nil, err
			}
		}
		name := first.replace(result.sorted())
		e.selected[name] = asComputed(result.series)
		defer func() { *place = asked; delete(e.selected, name) }()
	}
	points.refundPoints() // the limit on samples is the engine's to keep now
	return points.taken.Bytes, nil, e.runStretches(ctx, expr, g, into)
}

// asComputed returns a result as a selector's series.
func asComputed(result promql.Matrix) *selected {
	all := make([]series, len(result))
	var ofAll bucketSet
	for i := range result {
		all[i] = series{labels: result[i].Metric, computed: &result[i]}
		var buckets bucketSet
		for _, p := range result[i].Histograms {
			buckets.add(p.H)
			all[i].histogramBytes = max(all[i].histogramBytes, float64(p.H.Size()))
		}
		all[i].allBucketsBytes = buckets.bytes()
		ofAll.addSet(&buckets)
	}
	return &selected{series: all, bucketsBytes: ofAll.bytes(), computed: true}
}

// forgetResetHints does as the engine: a hint spoke of a neighbour that a subquery may have passed over.
func forgetResetHints(result promql.Matrix) {
	for _, s := range result {
		for i, p := range s.Histograms {
			if hint := p.H.CounterResetHint; hint == histogram.CounterReset || hint == histogram.NotCounterReset {
				h := *p.H
				h.CounterResetHint, s.Histograms[i].H = histogram.UnknownCounterReset, &h
			}
		}
	}
}
