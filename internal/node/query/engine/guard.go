package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// The engine limits the samples that a query holds, but not these.
const (
	// MaxOperators bounds a query's operators, opening brackets and commas, and so its
	// depth. Parsing takes time in proportion to the square of that.
	MaxOperators = 2048
	// MaxFormatOperators does the same for formatting, which takes the cube.
	MaxFormatOperators = 256
	// MaxSubquerySteps bounds the steps of all a query's subqueries together. The
	// engine sets memory aside for each step before it counts a single sample.
	MaxSubquerySteps = 2_000_000
	// pointsPerStep is about how much that is.
	pointsPerStep = 4

	// defaultSubqueryStep is the step of a subquery that names none.
	defaultSubqueryStep = time.Minute
)

// CheckOperators looks only at tokens, and leaves bad ones for the parser to report.
func CheckOperators(text string, limit int) error {
	if len(text) <= limit {
		return nil
	}
	var item parser.Item
	for lexer, count := parser.Lex(text), 0; count <= limit; {
		switch lexer.NextItem(&item); {
		case item.Typ == parser.EOF || item.Typ == parser.ERROR:
			return nil
		case item.Typ.IsOperator() || item.Typ == parser.LEFT_PAREN || item.Typ == parser.LEFT_BRACKET || item.Typ == parser.COMMA:
			count++
		}
	}
	return badQuery(fmt.Errorf("the query exceeds the limit of %d operators, brackets and commas", limit))
}

// admitSubqueries checks the steps of a statement's subqueries, and reserves memory for them.
func (c *Call) admitSubqueries(stmt *parser.EvalStmt) (err error) {
	var steps float64 // so that no sum overflows
	parser.Inspect(stmt.Expr, func(node parser.Node, path []parser.Node) error {
		subquery, ok := node.(*parser.SubqueryExpr)
		if !ok {
			return nil
		}
		span := float64(stmt.End.UnixMilli()-stmt.Start.UnixMilli()) + float64(subquery.Range.Milliseconds())
		for _, ancestor := range path {
			if outer, ok := ancestor.(*parser.SubqueryExpr); ok {
				span += float64(outer.Range.Milliseconds())
			}
		}
		step := cmp.Or(subquery.Step, defaultSubqueryStep).Milliseconds()
		if step < 1 {
			err = badQuery(errors.New("a subquery's step must be at least 1ms"))
		} else if wraps(stmt, append(slices.Clip(path), node)) {
			err = badQuery(errors.New("a subquery's times must lie between the years 1678 and 2262, and within 292 years of those around it"))
		} else if steps += span / float64(step); steps > MaxSubquerySteps {
			err = tooLarge(fmt.Sprintf("%d subquery steps", MaxSubquerySteps))
		}
		return err
	})
	if err != nil || steps == 0 {
		return err
	}
	return c.reserve(int64(steps) * pointsPerStep)
}

// wraps reports whether the times of some nested subqueries, or the distances between them, overflow the engine's nanoseconds.
func wraps(stmt *parser.EvalStmt, path []parser.Node) bool {
	const mostMillis = math.MaxInt64 / float64(time.Millisecond)
	first, last := float64(stmt.Start.UnixMilli()), float64(stmt.End.UnixMilli())
	for _, node := range path {
		subquery, ok := node.(*parser.SubqueryExpr)
		if !ok {
			continue
		}
		outer, offset := first, float64(subquery.OriginalOffset.Milliseconds())
		if at := subquery.Timestamp; at != nil {
			first, last = float64(*at), float64(*at)
		}
		first, last = first-offset-float64(subquery.Range.Milliseconds()), last-offset
		if max(-first, last, outer-first, last-outer) > mostMillis {
			return true
		}
	}
	return false
}
