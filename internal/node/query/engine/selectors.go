package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Filters narrows every selector of a call: a series must match one of its
// alternatives, if there are any.
type Filters [][]*labels.Matcher

// Narrow returns selectors for the series that match any of the given ones, and pass the filters.
func (f Filters) Narrow(selectors ...[]*labels.Matcher) (narrowed [][]*labels.Matcher) {
	if len(f) == 0 {
		return selectors
	}
	for _, selector := range selectors {
		for _, filter := range f {
			narrowed = append(narrowed, slices.Concat(selector, filter))
		}
	}
	return narrowed
}

// Filters returns those of the current attempt.
func (c *Call) Filters() Filters { return c.filters }

// Streamer hands over the series of one selection.
type Streamer func(context.Context, query.Request, func(query.Series) error) (query.Gaps, error)

// AtOnce is a Streamer that reads all shards side by side, and so cannot stop early.
func (c *Call) AtOnce(ctx context.Context, req query.Request, each func(query.Series) error) (query.Gaps, error) {
	result, err := c.reader.Select(ctx, req)
	for i := 0; i < len(result.Series) && err == nil; i++ {
		err = each(result.Series[i])
	}
	return result.Gaps, err
}

// Stream hands over each series that any selector matches, once.
func (c *Call) Stream(ctx context.Context, read Streamer, req query.Request, selectors [][]*labels.Matcher, each func(query.Series) error) error {
	if len(c.tenants) == 0 {
		return c.streamTenant(ctx, read, req, selectors, each)
	}
	for _, view := range c.tenants {
		req.Tenant = view.Tenant
		if err := c.streamTenant(view.Context(ctx), read, req, view.Selectors(selectors), func(s query.Series) error {
			s.Series = &rows.Series{Key: s.Key, Tenant: s.Tenant, Labels: view.Label(s.Labels)}
			if err := c.charge(query.Cost{Bytes: int64(len(s.Labels))}); err != nil {
				return err
			}
			return each(s)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Call) streamTenant(ctx context.Context, read Streamer, req query.Request, selectors [][]*labels.Matcher, each func(query.Series) error) error {
	for i := range selectors {
		req.Matchers = selectors[i]
		isEarlier := c.MatcherOfAny(ctx, selectors[:i])
		gaps, err := read(ctx, req, func(s query.Series) error {
			if seen, err := isEarlier(s.Labels); seen || err != nil {
				return err
			}
			return each(s)
		})
		if c.NoteGaps(gaps); err != nil {
			return err
		}
	}
	return nil
}

// MatcherOfAny returns a function for one task, which reports whether any selector matches some encoded labels. It fails if ctx ends during a slow match.
func (c *Call) MatcherOfAny(ctx context.Context, selectors [][]*labels.Matcher) func(encoded string) (bool, error) {
	guarded, yield := make([]pattern.Selector, len(selectors)), c.Yielder()
	pay := func(int) error {
		yield()
		return ctx.Err()
	}
	return func(encoded string) (found bool, err error) {
		for i := 0; i < len(guarded) && !found && err == nil; i++ {
			if guarded[i] == nil {
				guarded[i] = pattern.GuardAll(selectors[i])
			}
			found, err = scan.MatchGuarded(guarded[i], encoded, pay)
		}
		return found, err
	}
}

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
