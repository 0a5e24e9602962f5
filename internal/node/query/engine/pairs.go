package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// findApart returns, by their first matchers, the selectors that ask for each agent's own series:
// those that match on the label, or lie within an aggregation by it.
func findApart(stmt *parser.EvalStmt, label string) (found []*labels.Matcher) {
	groupsByLabel := func(node parser.Node) bool {
		e, ok := node.(*parser.AggregateExpr)
		return ok && !e.Without && slices.Contains(e.Grouping, label)
	}
	parser.Inspect(stmt.Expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if ok && (slices.ContainsFunc(path, groupsByLabel) ||
			slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == label })) {
			found = append(found, selector.LabelMatchers[0])
		}
		return nil
	})
	return found
}

// replicaLabelOf returns the label by which a selector's twins are joined, or "".
func (c *Call) replicaLabelOf(matchers []*labels.Matcher) string {
	if len(matchers) > 0 && slices.Contains(c.apart, matchers[0]) {
		return ""
	}
	return c.replicaLabel
}

// joinTwins returns the series that the engine sees, of those that a selector has read from a time on. It adds their buckets to a set.
func (c *Call) joinTwins(ctx context.Context, read []pairs.Series, matchers []*labels.Matcher, minT int64, buckets *bucketSet) ([]series, error) {
	label := c.replicaLabelOf(matchers)
	if !slices.ContainsFunc(read, func(s pairs.Series) bool { return pairs.Has(s.Labels, label) }) {
		all := make([]series, len(read))
		for i, s := range read {
			all[i] = alone(s.Labels, s.Samples, minT, buckets)
		}
		return all, nil
	}
	turn := c.shares.Turn(c.tenant)
	if err := turn.Begin(ctx); err != nil {
		return nil, err
	}
	defer turn.End()
	groups := pairs.Group(read, label)
	clear(read)
	u, known := c.uses[matchers[0]]
	if !known {
		return nil, errors.New("twins cannot be joined for a selector whose steps are unknown")
	}
	all := make([]series, len(groups))
	smoothing := u.smoothed != nil && len(groups) < len(read)
	if smoothing {
		u.smoothed.Smoothed = false
	}
	for i, twins := range groups {
		if len(twins.Members) == 1 && !smoothing {
			all[i] = alone(twins.Labels, twins.Members[0].Samples, minT, buckets)
			continue
		}
		all[i].labels = rows.DecodeLabels(twins.Labels)
		members := make([]*rows.Samples, len(twins.Members))
		for j, s := range twins.Members {
			members[j] = s.Samples
		}
		all[i].noteHistograms(buckets, members...)
		joined, err := twins.Join()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if joined.WithoutBuckets, joined.MinTime = u.withoutBuckets, minT; !smoothing {
			u.present(&all[i], joined)
		} else if err := c.smooth(ctx, &turn, u, &all[i], joined); err != nil {
			return nil, err
		}
		clear(twins.Members) // so that their memory can be freed
		turn.Yield(ctx)
	}
	return all, nil
}

// alone returns a series that has no twin, and was read from a time on.
func alone(encoded string, samples *rows.Samples, minT int64, buckets *bucketSet) series {
	leadIn, _ := slices.BinarySearch(samples.Times, minT)
	s := series{labels: rows.DecodeLabels(encoded), samples: samples, leadIn: leadIn}
	s.noteHistograms(buckets, samples)
	return s
}
