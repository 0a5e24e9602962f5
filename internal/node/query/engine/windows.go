package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// findWindows returns, by its first matcher, the windows of each selector that looks at only some of the
// rows in its time range. It leaves out those that are evaluated at other times than the statement's.
func findWindows(stmt *parser.EvalStmt) map[*labels.Matcher]*scan.Windows {
	if stmt.Interval == 0 {
		return nil
	}
	found := map[*labels.Matcher]*scan.Windows{}
	parser.Inspect(stmt.Expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok || selector.Timestamp != nil || selector.Anchored || selector.Smoothed || slices.ContainsFunc(path, isSubquery) {
			return nil
		}
		var width time.Duration
		if len(path) > 0 {
			if parent, ok := path[len(path)-1].(*parser.MatrixSelector); ok {
				width = parent.Range
			}
		}
		width = cmp.Or(width, stmt.LookbackDelta)
		if width%time.Millisecond == 0 && selector.OriginalOffset%time.Millisecond == 0 {
			start := engineMillis(stmt.Start) - selector.OriginalOffset.Milliseconds()
			found[selector.LabelMatchers[0]] = scan.SparseWindows(start, stmt.Interval.Milliseconds(), width.Milliseconds())
		}
		return nil
	})
	return found
}

func isSubquery(node parser.Node) bool {
	_, is := node.(*parser.SubqueryExpr)
	return is
}
