package prom

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// The engine holds all steps of each operand at once. No step depends on another, so a query for which that would take
// much memory is evaluated a stretch of steps at a time, over rows that are read once.

// stretchShare is the fraction of the memory for queries, by its denominator, that one evaluation aims for.
const stretchShare = 4

var errTooManySteps = errors.New("the query must be evaluated in stretches")

// runEngine evaluates a query, having charged for the memory that this takes.
func (c *call) runEngine(ctx context.Context, q promql.Query) *promql.Result {
	stmt := q.Statement().(*parser.EvalStmt)
	defer c.enrol(stmt)()
	whole, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var stretch int
	// Only the engine knows what its selectors are to read, so the first run begins before its size is known.
	fit := func(err error) {
		if err == nil {
			stretch, err = c.reserveStretch(stmt)
		}
		if err == nil && stretch < countSteps(stmt) {
			err = errTooManySteps
		}
		if err != nil {
			stop(err)
		}
	}
	if c.unselected, c.allRead = len(parser.ExtractSelectors(stmt.Expr)), fit; c.unselected == 0 {
		fit(nil)
	}
	_ = c.turn.Begin(ctx) // if ctx has ended, the engine says so
	defer c.turn.End()
	result := q.Exec(whole)
	switch err := context.Cause(whole); {
	case errors.Is(err, errTooManySteps):
		return c.runStretches(ctx, q, stretch)
	case err != nil:
		return &promql.Result{Err: err}
	}
	return result
}

func countSteps(stmt *parser.EvalStmt) int {
	return int((engineMillis(stmt.End)-engineMillis(stmt.Start))/max(stmt.Interval.Milliseconds(), 1)) + 1
}

// reserveStretch chooses how many steps are evaluated at a time, and charges for that.
func (c *call) reserveStretch(stmt *parser.EvalStmt) (count int, _ error) {
	e := estimator{call: c, lookback: stmt.LookbackDelta, groups: map[*parser.AggregateExpr]float64{}, splits: map[*parser.BinaryExpr]float64{}}
	need := func(count int) float64 {
		return e.of(stmt.Expr, steps{float64(count), float64(max(stmt.Interval.Milliseconds(), 1))}).peak
	}
	count, limit := countSteps(stmt), float64(c.usage.maxBytes)
	bytes := need(count)
	if left := limit - float64(c.held()); bytes > min(limit/stretchShare, left) && count > 1 {
		// What one step needs is worked out again for each stretch, so short ones gain little by a long subquery.
		aim := min(max(limit/stretchShare, 2*need(1)), left/2)
		for ; bytes > aim && count > 1; bytes = need(count) {
			count = (count + 1) / 2
		}
	}
	if !(bytes <= limit) {
		bytes = limit + 1
	}
	return count, c.charge(query.Cost{Bytes: int64(bytes)})
}

// runStretches evaluates a range query whose selectors have been read, so many steps at a time.
func (c *call) runStretches(ctx context.Context, q promql.Query, count int) *promql.Result {
	stmt := q.Statement().(*parser.EvalStmt)
	start, end, step := stmt.Start, stmt.End, stmt.Interval.Truncate(time.Millisecond)
	defer func() { stmt.Start, stmt.End = start, end }()
	restore := saveArguments(stmt.Expr)
	var (
		all    promql.Matrix
		result promql.Result
		places = map[string]int{}
	)
	for left := countSteps(stmt); left > 0; left, stmt.Start = left-count, stmt.End.Add(step) {
		stmt.End = stmt.Start.Add(time.Duration(min(count, left)-1) * step)
		part := q.Exec(ctx)
		if restore(); part.Err != nil {
			return part
		}
		result.Warnings.Merge(part.Warnings)
		var cost query.Cost
		for _, s := range part.Value.(promql.Matrix) {
			key := string(s.Metric.Bytes(nil))
			i, known := places[key]
			if !known {
				i, all = len(all), append(all, promql.Series{Metric: s.Metric})
				places[key], cost.Bytes = i, cost.Bytes+heldSeriesBytes+2*int64(len(key))
			}
			room := cap(all[i].Floats) + cap(all[i].Histograms)
			all[i].Floats, all[i].Histograms = append(all[i].Floats, s.Floats...), append(all[i].Histograms, s.Histograms...)
			cost.Points += int64(len(s.Floats) + len(s.Histograms))
			cost.Bytes += pointBytes * int64(cap(all[i].Floats)+cap(all[i].Histograms)-room)
			for _, p := range s.Histograms {
				cost.Bytes += int64(p.H.Size())
			}
		}
		resume := c.turn.Pause(ctx)
		err := c.charge(cost)
		if resume(); err != nil {
			return &promql.Result{Err: err}
		}
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	result.Value = all
	return &result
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
