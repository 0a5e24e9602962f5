package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// The engine holds all steps of each operand at once. No step depends on another, so a query for which that would take
// much memory is evaluated a stretch of steps at a time, over rows that are read once. So is a subquery (subqueries.go).

// stretchShare is the fraction of the memory for queries, by its denominator, that one evaluation aims for.
const stretchShare = 4

var errTooManySteps = errors.New("the query must be evaluated in stretches")

// evaluation runs the engine on a statement, or on a part of it for some steps.
type evaluation struct {
	*Call
	query promql.Query
	stmt  *parser.EvalStmt
	notes annotations.Annotations
}

// runEngine evaluates a query, having charged for the memory that this takes.
func (c *Call) runEngine(ctx context.Context, q promql.Query) *promql.Result {
	stmt := q.Statement().(*parser.EvalStmt)
	e, all := &evaluation{Call: c, query: q, stmt: stmt}, gridOf(stmt)
	defer c.enrol(stmt)()
	ctx = context.WithValue(ctx, callKey{}, c)
	whole, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// Only the engine knows what its selectors are to read, so the first run begins before its size is known.
	fit := func(err error) {
		if err == nil {
			err = errTooManySteps
			e.paceRelabelling(all)
			if count, cost := e.planStretch(stmt.Expr, all); count == all.count && !e.computesFirst(stmt.Expr, all) {
				c.infoReads.paid, err = cost.Bytes, c.charge(cost)
			}
		}
		if err != nil {
			stop(err)
		}
	}
	if hasInfo(stmt.Expr) { // the labels that it adds are not known in time
		paceAll(e.findRelabellings())
	}
	end := e.beginRun(stmt.Expr, all, 0)
	if c.unselected, c.allRead = len(parser.ExtractSelectors(stmt.Expr)), fit; c.unselected == 0 {
		fit(nil)
	}
	_ = c.turn.Begin(ctx) // if ctx has ended, the engine says so
	defer c.turn.End()
	result := q.Exec(whole)
	end(result.Err == nil)
	switch err := context.Cause(whole); {
	case errors.Is(err, errTooManySteps):
		answer := &gathered{share: c.newShare()}
		err := e.run(ctx, stmt.Expr, all, answer)
		if err != nil {
			c.noteResult(answer.share.taken)
		}
		return &promql.Result{Value: answer.value(), Warnings: e.notes, Err: err}
	case err != nil:
		return &promql.Result{Err: err}
	}
	return result
}

// beginRun readies the call for one run of the engine, for whose footprint so much is paid. Unless
// the result is the answer itself, and so is kept, end gives back what info has added to that.
func (e *evaluation) beginRun(expr parser.Expr, g grid, paid int64) (end func(kept bool)) {
	asked := expr
	if hasInfo(expr) {
		asked = clone(expr) // the engine puts results in the place of subqueries
	}
	e.infoReads = infoReads{share: e.newShare(), paid: paid, need: func() float64 { return e.needs(asked, g)(g.count) }}
	return func(kept bool) {
		if !kept {
			e.infoReads.share.refund()
		}
		e.infoReads, e.relabelled = infoReads{}, relabelled{}
	}
}

// left returns the memory that the query may still take.
func (e *evaluation) left() float64 { return float64(e.usage.maxBytes - e.held()) }

// needs returns a function that bounds the memory for so many of the steps at once.
func (e *evaluation) needs(expr parser.Expr, g grid) func(count int) float64 {
	estimate := newEstimator(e.Call, e.stmt.LookbackDelta)
	return func(count int) float64 {
		return estimate.of(expr, g.steps(count)).peak
	}
}

// planStretch chooses how many steps are evaluated at a time, and returns what that costs.
func (e *evaluation) planStretch(expr parser.Expr, g grid) (count int, _ query.Cost) {
	need, limit := e.needs(expr, g), float64(e.usage.maxBytes)
	bytes := need(g.count)
	if count = g.count; bytes > min(limit/stretchShare, e.left()) && count > 1 && !dependsOnStart(expr) {
		// What one step needs is worked out again for each stretch, so short ones gain little by a long subquery.
		one := need(1)
		aim := min(max(limit/stretchShare, 2*one), (e.left()+one)/2)
		for ; bytes > aim && count > 1; bytes = need(count) {
			count = (count + 1) / 2
		}
	}
	return count, query.Cost{Bytes: e.atMostAll(bytes)}
}

// atMostAll returns an estimate as a charge. One that cannot fit is just over the limit.
func (c *Call) atMostAll(bytes float64) int64 {
	if !(bytes <= float64(c.usage.maxBytes)) {
		return c.usage.maxBytes + 1
	}
	return int64(bytes)
}

// runStretches evaluates an expression as it is, a stretch at a time.
func (e *evaluation) runStretches(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	defer func(asked parser.EvalStmt) { *e.stmt = asked }(*e.stmt)
	restore := saveArguments(expr)
	room := e.newShare()
	defer func() { room.refund() }()
	plan := func(steps grid) (int, error) {
		count, cost := e.planStretch(expr, steps)
		return count, e.pay(ctx, room, cost)
	}
	count, err := plan(g)
	if err != nil {
		return err
	}
	return g.cut(count, func(some, rest grid) (v verdict, err error) {
		some.put(e.stmt, expr)
		e.unselected, e.allRead = len(parser.ExtractSelectors(expr)), func(error) {}
		end := e.beginRun(expr, some, room.taken.Bytes)
		part := e.query.Exec(ctx)
		end(g.step == 0)
		if restore(); part.Err != nil {
			return v, part.Err
		}
		if e.mergeNotes(e.query, &e.notes, part.Warnings); g.step == 0 {
			into.instant = part.Value
			return v, nil
		}
		added := into.add(part.Value.(promql.Matrix), rest.count)
		crowded := float64(added.Bytes) > e.left()
		if crowded { // the result needs the room, so the next stretches are shorter
			room.refund()
			room = e.newShare()
		}
		switch err = e.pay(ctx, into.share, added); {
		case err != nil:
		case into.mostBytes > 0 && into.share.taken.Bytes > into.mostBytes:
			err = errTooManySteps
		case crowded && rest.count > 0:
			v.next, err = plan(rest)
		}
		return v, err
	})
}

// pay charges a share. Others compute while that waits for memory.
func (e *evaluation) pay(ctx context.Context, from *share, cost query.Cost) error {
	defer e.turn.Pause(ctx)()
	return from.charge(cost)
}

// gathered is the result of the stretches so far.
type gathered struct {
	// share pays for it. If mostBytes is set, it may not pay more.
	share     *share
	mostBytes int64

	instant parser.Value
	series  promql.Matrix
	places  map[string]int
}

// add appends the result of the next stretch, after which so many steps are left. It returns what that costs.
func (g *gathered) add(part promql.Matrix, left int) (cost query.Cost) {
	if g.places == nil {
		g.places = map[string]int{}
	}
	for _, s := range part {
		key := string(s.Metric.Bytes(nil))
		i, known := g.places[key]
		if !known {
			i, g.series = len(g.series), append(g.series, promql.Series{Metric: s.Metric, DropName: s.DropName})
			g.places[key], cost.Bytes = i, cost.Bytes+heldSeriesBytes+2*int64(len(key))
		}
		all := &g.series[i]
		room := cap(all.Floats) + cap(all.Histograms)
		all.Floats, all.Histograms = extend(all.Floats, s.Floats, left), append(all.Histograms, s.Histograms...)
		cost.Points += int64(len(s.Floats) + len(s.Histograms))
		cost.Bytes += pointBytes * int64(cap(all.Floats)+cap(all.Histograms)-room)
		for _, p := range s.Histograms {
			cost.Bytes += trimmedBytes(p.H)
		}
	}
	return cost
}

// extend is append, but makes room for no more points than may be left to come.
func extend(points, more []promql.FPoint, left int) []promql.FPoint {
	if count := len(points) + len(more); count > cap(points) {
		points = append(make([]promql.FPoint, 0, count+min(count/4, left)), points...)
	}
	return append(points, more...)
}

func (g *gathered) sorted() promql.Matrix {
	slices.SortFunc(g.series, byLabels)
	return g.series
}

func (g *gathered) value() parser.Value {
	if g.instant != nil {
		return g.instant
	}
	return g.sorted()
}

// saveArguments returns a function that undoes an evaluation's changes: the engine replaces a subquery by its result.
func saveArguments(expr parser.Expr) (restore func()) {
	saved := map[*parser.Call]parser.Expressions{}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.Call:
			saved[node] = slices.Clone(node.Args)
		case *parser.AggregateExpr:
			node.Grouping = slices.Clip(node.Grouping) // count_values would sort its own label into any spare room
		}
		return nil
	})
	return func() {
		for call, args := range saved {
			copy(call.Args, args)
		}
	}
}

// The engine turns an @ into an offset from its first step, and each stretch has a first step of its own.

// dependsOnStart reports whether the engine's result can change with its first step, so that it must take all at once.
// The sign of that offset decides how a fraction of a millisecond is rounded.
func dependsOnStart(expr parser.Expr) (depends bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		var at *int64
		var offset, width time.Duration
		switch node := node.(type) {
		case *parser.VectorSelector:
			at, offset = node.Timestamp, node.OriginalOffset
		case *parser.MatrixSelector:
			at, width = node.VectorSelector.(*parser.VectorSelector).Timestamp, node.Range
		case *parser.SubqueryExpr:
			at, offset, width = node.Timestamp, node.OriginalOffset, node.Range
		}
		depends = depends || at != nil && (offset%time.Millisecond != 0 || width%time.Millisecond != 0)
		return nil
	})
	return depends
}

// shiftsAnAt reports whether a node has an @ and lies within a subquery that has an offset or an @ itself. If that subquery's first
// step is the engine's own, the engine does not work out the node's offset again, and reads the wrong time.
func shiftsAnAt(node parser.Node, path []parser.Node) bool {
	var at *int64
	switch node := node.(type) {
	case *parser.VectorSelector:
		at = node.Timestamp
	case *parser.SubqueryExpr:
		at = node.Timestamp
	}
	return at != nil && slices.ContainsFunc(path, func(outer parser.Node) bool {
		subquery, ok := outer.(*parser.SubqueryExpr)
		return ok && (subquery.Timestamp != nil || subquery.OriginalOffset != 0)
	})
}
