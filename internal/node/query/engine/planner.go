package engine

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// planner finds the largest subexpressions of a statement that the replicas can evaluate.
type planner struct {
	stmt  *parser.EvalStmt
	found []*pushedQuery
}

// scope says when an expression is evaluated.
type scope struct {
	grid
	// invariant says that it is evaluated once, since each of its selectors has an @.
	invariant bool
}

// coarseStep is the step, in milliseconds, from which a bare selector has far fewer points than rows.
const coarseStep = 60_000

func findPushdowns(stmt *parser.EvalStmt) []*pushedQuery {
	p := planner{stmt: stmt}
	if stmt.LookbackDelta >= time.Millisecond {
		p.search(&stmt.Expr, nil, scope{grid: gridOf(stmt)})
	}
	return p.found
}

func (p *planner) search(place *parser.Expr, parent parser.Expr, at scope) {
	if isShiftedInfo(*place) {
		return
	}
	if pushed := p.plan(place, parent, at); pushed != nil {
		p.found = append(p.found, pushed)
		return
	}
	switch expr := (*place).(type) {
	case *parser.StepInvariantExpr:
		p.search(&expr.Expr, parent, scope{at.grid, true})
	case *parser.SubqueryExpr:
		if inner := at.ofSubquery(expr); inner.count > 0 && wholeMillis(expr.Range, expr.Step, expr.OriginalOffset) {
			p.search(&expr.Expr, expr, scope{grid: inner})
		}
	}
	for _, operand := range operands(*place) {
		p.search(operand, *place, at)
	}
}

func wholeMillis(durations ...time.Duration) bool {
	return !slices.ContainsFunc(durations, func(d time.Duration) bool { return d%time.Millisecond != 0 })
}

// operands returns the places of an expression's operands, if they are evaluated at its own steps.
func operands(expr parser.Expr) (places []*parser.Expr) {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		places = append(places, &e.Expr)
	case *parser.UnaryExpr:
		places = append(places, &e.Expr)
	case *parser.AggregateExpr:
		places = append(places, &e.Expr)
	case *parser.BinaryExpr:
		places = append(places, &e.LHS, &e.RHS)
	case *parser.Call:
		for i := range e.Args {
			places = append(places, &e.Args[i])
		}
	}
	return places
}

// plan returns nil unless an expression can be pushed down whole.
func (p *planner) plan(place *parser.Expr, parent parser.Expr, at scope) *pushedQuery {
	q, expr, window := &pushedQuery{place: place}, *place, p.stmt.LookbackDelta
	if e, ok := expr.(*parser.AggregateExpr); ok {
		q.plan.Op, q.plan.Grouping, q.plan.Without, expr = pushdown.Op(e.Op.String()), e.Grouping, e.Without, e.Expr
	}
	if e, ok := expr.(*parser.Call); ok {
		if !q.takeArguments(e) {
			return nil
		}
		q.plan.Func, window, expr = e.Func.Name, q.window.Range, q.window.VectorSelector
	}
	if q.absent = q.plan.Func == "absent_over_time" && q.plan.Op == pushdown.None; q.absent {
		q.plan.Op, q.plan.Func = pushdown.Present, "last_over_time"
	}
	selector, ok := expr.(*parser.VectorSelector)
	if !ok || selector.Anchored || selector.Smoothed || !wholeMillis(window, selector.OriginalOffset) || (selector.Timestamp != nil) != at.invariant {
		return nil
	}
	if expr == *place && parent != nil && (at.step < coarseStep || at.invariant || looksAtSelector(parent)) {
		return nil
	}
	if at.invariant {
		at.grid = grid{start: *selector.Timestamp, count: 1}
	}
	q.selector, q.plan.Window, q.plan.Offset = selector, window.Milliseconds(), selector.OriginalOffset.Milliseconds()
	q.plan.Start, q.plan.Step, q.plan.Steps = at.start-q.plan.Offset, max(at.step, 1), at.count
	if !q.plan.Slice(0, 1).Valid() {
		return nil
	}
	return q
}

// looksAtSelector reports whether an expression takes more from a bare selector than its values.
func looksAtSelector(expr parser.Expr) bool {
	call, ok := expr.(*parser.Call)
	return ok && slices.Contains([]string{"timestamp", "start_timestamp", "absent", "info"}, call.Func.Name)
}

// takeArguments reports whether a function's arguments are a selector with a range, and constants.
func (p *pushedQuery) takeArguments(call *parser.Call) bool {
	for _, arg := range call.Args {
		if window, ok := arg.(*parser.MatrixSelector); ok {
			p.window = window
		} else if p.plan.Param, ok = constant(arg); !ok {
			return false
		}
	}
	return p.window != nil
}

// constant returns the value of simple arithmetic, such as 4 * 3600.
func constant(expr parser.Expr) (float64, bool) {
	switch expr := expr.(type) {
	case *parser.NumberLiteral:
		return expr.Val, true
	case *parser.ParenExpr:
		return constant(expr.Expr)
	case *parser.StepInvariantExpr:
		return constant(expr.Expr)
	case *parser.BinaryExpr:
		left, leftOK := constant(expr.LHS)
		right, rightOK := constant(expr.RHS)
		value, ok := map[parser.ItemType]float64{parser.ADD: left + right, parser.SUB: left - right, parser.MUL: left * right, parser.DIV: left / right}[expr.Op]
		return value, ok && leftOK && rightOK
	}
	return 0, false
}
