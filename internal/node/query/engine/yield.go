package engine

import (
	"context"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine looks at its context only between series, and one series costs its steps times the rows in a window. So a function
// of a long window lets others compute first, and ends the query if its time is up.

// longWindow is the number of points from which that is worth a look-up.
const longWindow = 64

// callers has the *Call of each function that is being evaluated. The engine tells a function only
// its arguments, so the key is where their list begins.
var callers sync.Map

// enrol lets a statement's functions find the call, until done is called.
func (c *Call) enrol(stmt *parser.EvalStmt) (done func()) {
	var keys []*parser.Expr
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if function, ok := node.(*parser.Call); ok && len(function.Args) > 0 {
			keys = append(keys, &function.Args[0])
			callers.Store(&function.Args[0], c)
		}
		return nil
	})
	return func() {
		for _, key := range keys {
			callers.Delete(key)
		}
	}
}

// yielding wraps a function of a range.
func yielding(function promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(window) == 1 && len(window[0].Floats)+len(window[0].Histograms) >= longWindow {
			if found, ok := callers.Load(&args[0]); ok {
				c := found.(*Call)
				if c.turn.Yield(c.attempt); c.attempt.Err() != nil {
					panic(context.Cause(c.attempt)) // which is how the engine's functions fail
				}
			}
		}
		return function(vectors, window, args, helper)
	}
}

// Yielder returns a function with which one task of the call lets other tenants go first, while it has no turn.
func (c *Call) Yielder() func() { return c.shares.Yielder(c.tenant) }
