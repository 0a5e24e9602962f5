package prom

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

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

// nextStretch returns some of the first steps, such that the engine may begin at the one after. They are more than count only if no fewer will do.
func nextStretch(expr parser.Expr, g grid, count int) grid {
	if count < g.count && !misplacesAt(expr, g.start) {
		for count > 1 && misplacesAt(expr, g.after(count).start) {
			count--
		}
		for count < g.count && misplacesAt(expr, g.after(count).start) {
			count++
		}
	}
	return g.first(count)
}

// misplacesAt reports whether the engine reads an @ at the wrong time if it begins at a step. It does not work out the
// offset again for a subquery whose first step is its own, though that subquery has an offset or an @ itself.
func misplacesAt(expr parser.Expr, start int64) (misplaces bool) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		inner, isSubquery := node.(*parser.SubqueryExpr)
		if (!isSelector || selector.Timestamp == nil) && (!isSubquery || inner.Timestamp == nil) {
			return nil
		}
		u := use{first: start}
		for _, outer := range path {
			if subquery, ok := outer.(*parser.SubqueryExpr); ok {
				before := u.first
				u.enter(subquery)
				shifted := subquery.Timestamp != nil && *subquery.Timestamp != before || subquery.OriginalOffset != 0
				misplaces = misplaces || u.first == before && shifted
			}
		}
		return nil
	})
	return misplaces
}
