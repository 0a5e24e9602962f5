package engine

import (
	"slices"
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
