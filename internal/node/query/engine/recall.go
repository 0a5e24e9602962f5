package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// The operands of a join or a subquery have far more points than its answer. So the cache keeps the whole answers of
// range queries too, if they are floats without any note: nothing says which steps a note belongs to.

// execCached is execInPieces for only those steps that the cache lacks.
func (c *Call) execCached(ctx context.Context, q promql.Query) *promql.Result {
	k := c.newCutter(q)
	asked, all, before := *k.stmt, gridOf(k.stmt), c.add(query.Cost{})
	expression := c.describe(q.String(), k.stmt)
	if expression == nil {
		return c.execInPieces(ctx, q)
	}
	var whole *promql.Result
	held, req := c.newShare(), c.Request(0, 0)
	req.Charge = func(cost query.Cost) error { return held.charge(query.Cost{Bytes: cost.Bytes}) }
	expression.Evaluate = func(ctx context.Context, first, steps int, table *pushdown.Accumulator) (query.Gaps, error) {
		var result *promql.Result
		if steps == all.count {
			whole = c.execInPieces(ctx, q)
			result = whole
		} else {
			result = k.execRun(ctx, asked.Expr, all.after(first).first(steps))
		}
		table.Count(pushdown.Counts{Read: max(c.stats.Samples.SamplesRead, 0) + q.Stats().Samples.TotalSamples})
		return c.gaps, c.tabulate(result, all, table, held)
	}
	table, _, err := c.reader.Recall(ctx, req, expression)
	useless := errors.Is(err, pushdown.ErrDeclined) || errors.Is(err, errTooLarge)
	switch {
	case err != nil && !useless:
		return &promql.Result{Err: err}
	case whole != nil:
		held.refund()
		return whole
	case useless:
		k.dropSince(before)
		*k.stmt, c.notes, c.conflicts, c.piece = asked, nil, rows.Conflicts{}, piece{pieceRows: c.pieceRows}
		return c.execInPieces(ctx, q)
	}
	answer, err := asMatrix(&expression.Windows, all.start, table.Groups(), c.Yielder())
	cost := query.Cost{Points: int64(answer.TotalSamples()), Bytes: ResultBytes(answer) - held.taken.Bytes}
	return &promql.Result{Value: answer, Err: cmp.Or(err, held.charge(cost))}
}

// execRun evaluates the steps that a cached answer lacks. No other query would find its operands of use.
func (k *cutter) execRun(ctx context.Context, expr parser.Expr, g grid) *promql.Result {
	k.NoCache = true
	defer func() { k.NoCache = false }()
	run := &gathered{share: k.newShare()}
	defer run.share.refund() // the table is charged for it next
	err := k.fit(ctx, expr, g, run)
	return &promql.Result{Value: run.series, Warnings: k.notes, Err: err}
}

// tabulate adds the result of some steps to a table of all, and charges a share for that.
func (c *Call) tabulate(result *promql.Result, all grid, table *pushdown.Accumulator, held *share) error {
	if result.Err != nil {
		return result.Err
	}
	matrix, bytes := result.Value.(promql.Matrix), int64(0)
	if len(result.Warnings) > 0 || c.conflicts.Count > 0 || slices.ContainsFunc(matrix, func(s promql.Series) bool { return len(s.Histograms) > 0 || len(s.Floats) == 0 }) {
		return pushdown.ErrDeclined
	}
	stepOf := func(p promql.FPoint) int { return int((p.T - all.start) / all.step) }
	span := func(s promql.Series) int { return stepOf(s.Floats[len(s.Floats)-1]) - stepOf(s.Floats[0]) + 1 }
	for _, s := range matrix {
		bytes += heldSeriesBytes + int64(s.Metric.ByteSize()) + int64(span(s))*pushdown.AggregateBytes
	}
	if bytes > c.usage.maxBytes/bulkyShare {
		return pushdown.ErrDeclined
	}
	if err := held.charge(query.Cost{Bytes: bytes}); err != nil {
		return err
	}
	for _, s := range matrix {
		g := &pushdown.Group{Labels: rows.EncodeLabels(s.Metric), From: stepOf(s.Floats[0]), Aggregates: make([]pushdown.Aggregate, span(s))}
		for _, p := range s.Floats {
			g.Aggregates[stepOf(p)-g.From] = pushdown.Aggregate{Value: p.F, Count: 1}
		}
		table.Merge(g)
	}
	return nil
}

// describe returns what the cache must know of a statement. It returns nil unless each step depends
// only on the rows at a fixed distance from it, or if the statement is the result of one plan, which is cached as that.
func (c *Call) describe(text string, stmt *parser.EvalStmt) *query.Expression {
	all := gridOf(stmt)
	if c.NoCache || len(c.tenants) > 0 || all.count < 2 || namesItsRange(text) ||
		slices.ContainsFunc(findPushdowns(stmt), func(p *pushedQuery) bool { return p.place == &stmt.Expr && !p.sent().KeepName }) {
		return nil
	}
	nearest, farthest, fixed := reachOf(stmt)
	e := &query.Expression{
		Name:      fmt.Sprintf("%q %q %q %d %d %d", text, c.filters, c.replicaLabel, stmt.LookbackDelta, c.limits.MaxSamples, c.limits.MaxSeries),
		Selectors: parser.ExtractSelectors(stmt.Expr),
		Windows:   pushdown.Plan{Start: all.start - nearest, Step: all.step, Steps: all.count, Window: farthest - nearest},
	}
	if !fixed || len(e.Selectors) == 0 || !wholeMillis(stmt.Interval) || !e.Windows.Valid() {
		return nil
	}
	return e
}

// namesItsRange reports whether PromQL may use the query's start or end, or any fixed time. The parsed form has only their values.
func namesItsRange(text string) bool {
	var item parser.Item
	for lexer := parser.Lex(text); item.Typ != parser.EOF; {
		if lexer.NextItem(&item); slices.Contains([]parser.ItemType{parser.AT, parser.START, parser.END, parser.RANGE, parser.ERROR}, item.Typ) {
			return true
		}
	}
	return false
}

// reachOf returns how many milliseconds before a step the rows lie that it looks at: from nearest up to, but not including, farthest.
func reachOf(stmt *parser.EvalStmt) (nearest, farthest int64, fixed bool) {
	nearest, farthest, fixed = math.MaxInt64, math.MinInt64, true
	parser.Inspect(stmt.Expr, func(node parser.Node, path []parser.Node) error {
		switch node := node.(type) {
		case *parser.Call:
			fixed = fixed && node.Func.Name != "info" // which selects series of its own
		case *parser.AggregateExpr:
			// Over a constant operand, the engine takes the parameter at the first step alone.
			fixed = fixed && !slices.ContainsFunc(path, func(outer parser.Node) bool { _, once := outer.(*parser.StepInvariantExpr); return once })
		case *parser.VectorSelector:
			offset, width, window := node.OriginalOffset.Milliseconds(), int64(0), stmt.LookbackDelta
			for _, outer := range path {
				switch outer := outer.(type) {
				case *parser.MatrixSelector:
					window = outer.Range
				case *parser.SubqueryExpr:
					offset, width = offset+outer.OriginalOffset.Milliseconds(), width+outer.Range.Milliseconds()
					fixed = fixed && wholeMillis(outer.OriginalOffset, outer.Range, outer.Step)
				}
			}
			nearest, farthest = min(nearest, offset), max(farthest, offset+width+window.Milliseconds())
			fixed = fixed && !node.Anchored && !node.Smoothed && wholeMillis(node.OriginalOffset, window)
		}
		return nil
	})
	return nearest, farthest, fixed
}
