package engine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A query whose rows or points do not fit is evaluated in pieces, each of which reads its own rows and frees them.
// It is cut by time if its windows are shorter than its range. Otherwise its operands are computed one by one,
// and those that treat each series by itself are cut by series. What does not fit even so is cut by time after all.

// pieceRows is the most rows that a piece holds, unless it cannot be cut.
const pieceRows = 16 << 20

var errLargePiece = errors.New("the query must be evaluated in smaller pieces")

// piece narrows what a call evaluates at present.
type piece struct {
	// pieceRows, if set, is the most rows that it may hold.
	pieceRows int64
	subset    *scan.Subset
	// sinceStart is how many milliseconds after the query it begins.
	sinceStart int64
	// mostRows is the most that it has held.
	mostRows int64
	// computed has the operands that were computed before it, by the first matchers of the selectors in their places.
	computed map[*labels.Matcher]*selected
	// keptApart has the first matchers of the selectors whose twins an aggregation outside the piece keeps apart.
	keptApart []*labels.Matcher
	// bulky says that the replicas gave a large result for an operand with the piece's own steps.
	bulky bool
	// hopeless says that the result itself does not fit.
	hopeless bool
}

// withinPiece returns a charge that also keeps to pieceRows.
func (c *Call) withinPiece(charge func(query.Cost) error) func(query.Cost) error {
	most := c.pieceRows
	return func(cost query.Cost) error {
		err := charge(cost)
		if err != nil || cost.Samples <= 0 {
			return err
		}
		held := c.add(query.Cost{}).Samples
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.mostRows = max(c.mostRows, held); most > 0 && held > most {
			return errLargePiece
		}
		return nil
	}
}

// noteResult looks at what a result had taken when its evaluation failed.
func (c *Call) noteResult(taken query.Cost) {
	c.hopeless = taken.Samples == 0 && (taken.Points > c.limits.MaxSamples || taken.Bytes > c.usage.maxBytes/4*3)
}

// cutter evaluates one query in pieces.
type cutter struct {
	*Call
	query promql.Query
	stmt  *parser.EvalStmt
	// start is that of the whole query.
	start int64
	// wasSmall says that a much larger piece than the last would have fitted.
	wasSmall bool
}

func (c *Call) newCutter(q promql.Query) *cutter {
	stmt := q.Statement().(*parser.EvalStmt)
	return &cutter{Call: c, query: q, stmt: stmt, start: gridOf(stmt).start}
}

// execInPieces is exec for a query of any size.
func (c *Call) execInPieces(ctx context.Context, q promql.Query) *promql.Result {
	k := c.newCutter(q)
	expr, all, before := clone(k.stmt.Expr), gridOf(k.stmt), c.add(query.Cost{})
	result := c.exec(ctx, q)
	if !k.isUnfit(result.Err) {
		return result
	}
	k.dropSince(before)
	answer := &gathered{share: c.newShare()}
	err := k.cut(ctx, expr, all, answer, result.Err)
	return &promql.Result{Value: answer.value(), Warnings: c.notes, Err: err}
}

// isUnfit reports whether a smaller piece might not fail so.
func (k *cutter) isUnfit(err error) bool {
	if err == nil || k.hopeless || k.limits.MaxSeries > 0 && k.add(query.Cost{}).Series > k.limits.MaxSeries {
		return false
	}
	_, tooMany := errors.AsType[promql.ErrTooManySamples](err)
	return tooMany || errors.Is(err, errTooLarge) || errors.Is(err, errLargePiece) || errors.Is(err, scan.ErrTooLong)
}

// dropSince frees what the last piece has taken. Pieces of one subset read the same series, which count once.
func (k *cutter) dropSince(before query.Cost) {
	k.forgetRows(k.stmt)
	now := k.add(query.Cost{})
	k.wasSmall = max(k.mostRows, now.Points) < min(k.pieceRows, k.limits.MaxSamples)/(2*cutInto) && now.Bytes < k.usage.maxBytes/(2*cutInto)
	k.add(query.Cost{Samples: before.Samples - now.Samples, Series: before.Series - now.Series, Points: before.Points - now.Points, Bytes: before.Bytes - now.Bytes})
}

// try evaluates one piece. It adds the result to into, or says why the piece does not fit.
func (k *cutter) try(ctx context.Context, expr parser.Expr, g grid, into *gathered) (unfit, err error) {
	before := k.add(query.Cost{})
	g.put(k.stmt, clone(expr))
	k.sinceStart, k.mostRows = g.start-k.start, 0
	result := k.exec(ctx, k.query)
	switch {
	case k.isUnfit(result.Err):
		k.dropSince(before)
		return result.Err, nil
	case result.Err != nil:
		return nil, result.Err
	case k.subset != nil:
		before.Series = k.add(query.Cost{}).Series
	}
	if k.mergeNotes(k.query, &k.notes, result.Warnings); g.step == 0 {
		into.instant = result.Value
		return nil, nil
	}
	added := into.add(result.Value.(promql.Matrix), math.MaxInt)
	k.dropSince(before)
	return nil, into.share.charge(added)
}

// fit evaluates an expression in one piece, or else in several.
func (k *cutter) fit(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	unfit, err := k.try(ctx, expr, g, into)
	if unfit != nil {
		return k.cut(ctx, expr, g, into, unfit)
	}
	return err
}

// withAllRows evaluates a piece whose rows cannot be cut. Fewer steps can only make its points fit.
func (k *cutter) withAllRows(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	defer func(most int64) { k.pieceRows = most }(k.pieceRows)
	k.pieceRows = 0
	forgetSeries := k.seriesOnce()
	return g.cut(g.count, func(some, _ grid) (verdict, error) {
		forgetSeries()
		unfit, err := k.try(ctx, expr, some, into)
		if unfit != nil && hasStepsToCut(expr, some) {
			return verdict{unfit: true}, nil
		}
		return verdict{}, cmp.Or(unfit, err)
	})
}

// cut evaluates an expression that does not fit in one piece.
func (k *cutter) cut(ctx context.Context, expr parser.Expr, g grid, into *gathered, unfit error) error {
	switch {
	case dependsOnStart(expr):
	case k.cutsByTime(expr, g, unfit):
		return k.byTime(ctx, expr, g, into)
	case k.cutsBySeries(expr, g):
		return k.bySeries(ctx, expr, g, into)
	default:
		replaced := clone(expr)
		if found := findSeparable(&replaced, g, g.step > 0); len(found) > 0 {
			var err error
			if unfit, err = k.byOperand(ctx, &replaced, found, g, into); unfit == nil {
				return err
			}
		}
	}
	switch {
	case errors.Is(unfit, errLargePiece):
		return k.withAllRows(ctx, expr, g, into)
	case hasStepsToCut(expr, g):
		return k.byTime(ctx, expr, g, into)
	}
	return unfit
}

func hasStepsToCut(expr parser.Expr, g grid) bool { return g.count > 1 && !dependsOnStart(expr) }

// seriesOnce returns a function to call before each run of steps. All runs read much the same series, which count once.
func (k *cutter) seriesOnce() func() {
	before := k.add(query.Cost{}).Series
	return func() { k.add(query.Cost{Series: before - k.add(query.Cost{}).Series}) }
}

func (k *cutter) cutsBySeries(expr parser.Expr, g grid) bool {
	return g.step > 0 && isSeriesWise(expr)
}

// cutsByTime reports whether fewer steps would help the last piece: because they span more time than one of them looks at,
// or because the replicas, which evaluate all steps at once, gave an operand many points.
func (k *cutter) cutsByTime(expr parser.Expr, g grid, unfit error) bool {
	if k.bulky && g.count > 1 && !k.cutsBySeries(expr, g) && !errors.Is(unfit, errLargePiece) {
		return true
	}
	var reach time.Duration
	parser.Inspect(expr, func(_ parser.Node, path []parser.Node) error {
		var sum time.Duration
		for _, outer := range path {
			switch outer := outer.(type) {
			case *parser.MatrixSelector:
				sum += outer.Range
			case *parser.SubqueryExpr:
				sum += outer.Range
			}
		}
		reach = max(reach, sum)
		return nil
	})
	return g.last()-g.start > reach.Milliseconds()
}

func (k *cutter) byTime(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	forgetSeries := k.seriesOnce()
	return g.cut(shorter(g.count), func(some, _ grid) (v verdict, _ error) {
		forgetSeries()
		unfit, err := k.try(ctx, expr, some, into)
		if v.unfit = unfit != nil && k.cutsByTime(expr, some, unfit); unfit != nil && !v.unfit {
			err = k.cut(ctx, expr, some, into, unfit)
		}
		// A piece that came from the cache says nothing of its rows, and the next is cached at this size.
		if k.wasSmall && k.mostRows > 0 {
			v.next = 2 * some.count
		}
		return v, err
	})
}

func (k *cutter) bySeries(ctx context.Context, expr parser.Expr, g grid, into *gathered) error {
	defer func() { k.subset = nil }()
	for first, count := 0, scan.SubsetHashes/cutInto; first < scan.SubsetHashes; {
		k.subset = &scan.Subset{First: first, End: first + count, ReplicaLabel: k.replicaLabel}
		unfit, err := k.try(ctx, expr, g, into)
		if unfit != nil && count > 1 {
			count = shorter(count)
			continue
		}
		if unfit != nil {
			err = k.withAllRows(ctx, expr, g, into)
		}
		if err != nil {
			return err
		}
		if first += count; k.wasSmall {
			count *= 2
		}
	}
	return nil
}

// byOperand computes some operands of an expression, and then the expression with selectors in their places.
// If they do not fit, it says why, and has added nothing to into.
func (k *cutter) byOperand(ctx context.Context, root *parser.Expr, found []separable, g grid, into *gathered) (unfit, _ error) {
	before, points := k.add(query.Cost{}), k.newShare()
	defer func() {
		if points.refund(); unfit != nil {
			k.dropSince(before)
		}
	}()
	apart := findApart(&parser.EvalStmt{Expr: *root}, k.replicaLabel)
	k.keptApart = append(k.keptApart, apart...)
	if k.computed == nil {
		k.computed = map[*labels.Matcher]*selected{}
	}
	for _, operand := range found {
		result := &gathered{share: points}
		if err := k.fit(ctx, operand.expr, operand.at, result); err != nil {
			if k.hopeless = false; k.isUnfit(err) { // that result is not the query's
				return err, nil
			}
			return nil, err
		}
		name := operand.replace(result.sorted())
		k.computed[name] = asComputed(result.series)
		defer delete(k.computed, name)
	}
	points.refundPoints()
	return nil, k.withAllRows(ctx, *root, g, into)
}

// separable is an operand that can be computed by itself, and its steps.
type separable struct {
	early
	at grid
}

// findSeparable returns the largest operands that are series-wise, and the subqueries that lie in none. With within set, it passes over the expression itself.
func findSeparable(place *parser.Expr, g grid, within bool) (found []separable) {
	var search func(place *parser.Expr, invariant, within bool)
	search = func(place *parser.Expr, invariant, within bool) {
		if expr := *place; isShiftedInfo(expr) {
			return
		} else if !within && isSeriesWise(expr) {
			if invariant {
				expr = &parser.StepInvariantExpr{Expr: expr}
			}
			found = append(found, separable{early{expr, place}, grid{g.start, max(g.step, 1), g.count}})
			return
		}
		switch expr := (*place).(type) {
		case *parser.StepInvariantExpr:
			search(&expr.Expr, true, within)
		case *parser.SubqueryExpr:
			if at := g.ofSubquery(expr); at.count > 0 {
				found = append(found, separable{early{expr.Expr, place}, at})
			}
		}
		for _, operand := range operands(*place) {
			_, bare := (*operand).(*parser.VectorSelector)
			search(operand, invariant, bare && looksAtSelector(*place))
		}
	}
	search(place, false, within)
	return found
}

// acrossSeries has the functions whose result for one series, or its place among the others, depends on those.
var acrossSeries = []string{
	"absent", "absent_over_time", "histogram_fraction", "histogram_quantile", "histogram_quantiles", "info", "label_join", "label_replace",
	"scalar", "sort", "sort_by_label", "sort_by_label_desc", "sort_desc", "vector",
}

// isSeriesWise reports whether an expression is a vector that takes each series of one selector by itself.
func isSeriesWise(expr parser.Expr) bool {
	selectors, wise := 0, expr.Type() == parser.ValueTypeVector
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			selectors++
		case *parser.AggregateExpr:
			wise = false
		case *parser.BinaryExpr:
			wise = wise && (node.LHS.Type() == parser.ValueTypeScalar || node.RHS.Type() == parser.ValueTypeScalar)
		case *parser.Call:
			wise = wise && !slices.Contains(acrossSeries, nameOf(node))
		}
		return nil
	})
	return wise && selectors == 1
}

// clone copies what an evaluation changes of an expression. Selectors keep their matchers, by which they are known.
func clone(expr parser.Expr) parser.Expr {
	var children []*parser.Expr
	switch e := expr.(type) {
	case *parser.VectorSelector:
		expr = new(*e)
	case *parser.ParenExpr:
		expr = new(*e)
	case *parser.UnaryExpr:
		expr = new(*e)
	case *parser.BinaryExpr:
		expr = new(*e)
	case *parser.Call:
		e = new(*e)
		expr, e.Args = e, slices.Clone(e.Args)
	case *parser.AggregateExpr:
		e = new(*e)
		expr, e.Grouping, children = e, slices.Clone(e.Grouping), []*parser.Expr{&e.Param}
	case *parser.MatrixSelector:
		e = new(*e)
		expr, children = e, []*parser.Expr{&e.VectorSelector}
	case *parser.SubqueryExpr:
		e = new(*e)
		expr, children = e, []*parser.Expr{&e.Expr}
	case *parser.StepInvariantExpr:
		e = new(*e)
		expr, children = e, []*parser.Expr{&e.Expr}
	}
	for _, child := range append(children, operands(expr)...) {
		*child = clone(*child)
	}
	return expr
}
