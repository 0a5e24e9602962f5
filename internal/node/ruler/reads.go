package ruler

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// selector is one of a query's.
type selector struct {
	// matchers are not compiled, since that can take thousands of times the memory of their text.
	matchers []labels.Matcher
	// query is the same for all the selectors of one query.
	query *byte
	// reach is how far back from the query's time it looks, in milliseconds, beside the lookback.
	reach int64
}

func selectorsOf(expr parser.Expr) (selectors []selector) {
	const always = math.MaxInt64 / 2
	query := new(byte)
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		vector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		back, unknown := vector.OriginalOffset, vector.Timestamp != nil || vector.OriginalOffsetExpr != nil
		for _, outer := range path {
			switch n := outer.(type) {
			case *parser.MatrixSelector:
				back, unknown = back+n.Range, unknown || n.RangeExpr != nil
			case *parser.SubqueryExpr:
				back, unknown = back+n.Range+n.OriginalOffset, unknown || n.Timestamp != nil || n.RangeExpr != nil || n.OriginalOffsetExpr != nil
			}
		}
		s := selector{query: query, reach: back.Milliseconds()}
		for _, m := range vector.LabelMatchers {
			s.matchers = append(s.matchers, labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
		}
		if unknown {
			s.reach = always
		}
		selectors = append(selectors, s)
		return nil
	})
	return selectors
}

func (s selector) hasName() bool {
	return slices.ContainsFunc(s.matchers, func(m labels.Matcher) bool {
		return m.Name == rows.MetricName && (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp)
	})
}

func (s selector) hasOneName() bool {
	return slices.ContainsFunc(s.matchers, func(m labels.Matcher) bool { return m.Name == rows.MetricName && m.Type == labels.MatchEqual })
}

// text returns the selector in PromQL.
func (s selector) text() string {
	var vector parser.VectorSelector
	for _, m := range s.matchers {
		vector.LabelMatchers = append(vector.LabelMatchers, &m)
	}
	return vector.String()
}

// matching runs a tenant's matchers in its turn. Once that has been stopped, everything counts as a match.
type matching struct {
	pay  pattern.Pay
	last *compiledMatchers
}

// compiledMatchers has those of one query at a time.
type compiledMatchers struct {
	query *byte
	all   map[*labels.Matcher]pattern.Selector
}

func (c *compiledMatchers) of(s selector, i int) pattern.Selector {
	if c.query != s.query {
		*c = compiledMatchers{s.query, map[*labels.Matcher]pattern.Selector{}}
	}
	m := &s.matchers[i]
	if c.all[m] == nil {
		c.all[m] = pattern.Selector{pattern.Guard(labels.MustNewMatcher(m.Type, m.Name, m.Value))} // the parser has compiled it before
	}
	return c.all[m]
}

func (g *group) match(ctx context.Context, f func(matching)) {
	turn := g.r.Shares.Turn(g.Tenant)
	_ = turn.Begin(ctx) // fails only if ctx has ended, which the first payment shows
	defer turn.End()
	f(matching{func(int) error {
		turn.Yield(ctx)
		return ctx.Err()
	}, new(compiledMatchers)})
}

// holds reports whether one of a selector's matchers takes a value.
func (m matching) holds(s selector, i int, value string) bool {
	if m.pay(0) != nil {
		return true
	}
	matches, err := m.last.of(s, i).Matches(func(string) string { return value }, m.pay)
	return matches || err != nil
}

func (m matching) allHold(s selector, set labels.Labels) bool {
	for i := range slices.Backward(s.matchers) { // the parser puts the metric's name last
		if !m.holds(s, i, set.Get(s.matchers[i].Name)) {
			return false
		}
	}
	return true
}

// mayRead reports whether a selector may match a series that a rule writes.
func (m matching) mayRead(s selector, o output) bool {
	for i, matcher := range slices.Backward(s.matchers) {
		values := o.metrics
		if matcher.Name != rows.MetricName {
			value, fixed := o.fixed[matcher.Name]
			if values = []string{value}; !fixed {
				continue
			}
		}
		if !slices.ContainsFunc(values, func(value string) bool { return m.holds(s, i, value) }) {
			return false
		}
	}
	return true
}

// reach returns how far back some selectors may read what a rule writes, and whether they may at all.
func (m matching) reach(selectors []selector, o output) (reach int64, reads bool) {
	for _, s := range selectors {
		if m.mayRead(s, o) {
			reach, reads = max(reach, s.reach), true
		}
	}
	return reach, reads
}

// selects reports whether a rule's query selects any of some series.
func (m matching) selects(r *rule, sets ...seriesSet) bool {
	for _, set := range sets {
		for _, key := range set.keys() {
			if slices.ContainsFunc(r.selectors, func(s selector) bool { return m.allHold(s, set[key]) }) {
				return true
			}
		}
	}
	return false
}

// link notes which of a group's rules each may read.
func (m matching) link(rules []*rule) {
	for i, r := range rules {
		r.reach = map[int]int64{}
		r.readsAlerts = slices.ContainsFunc(r.selectors, func(s selector) bool { return s.hasName() && m.mayRead(s, output{metrics: alertMetrics}) })
		r.inputs = slices.DeleteFunc(slices.Clone(r.selectors), func(s selector) bool {
			if r.recording == nil || !s.hasOneName() {
				return r.recording == nil
			}
			return m.mayRead(s, output{metrics: alertMetrics}) || slices.ContainsFunc(rules, func(other *rule) bool { return m.mayRead(s, other.output) })
		})
		for j, other := range rules {
			switch reach, reads := m.reach(r.selectors, other.output); {
			case !reads:
			case j >= i:
				r.readsAhead = append(r.readsAhead, j)
			default:
				if r.reads = append(r.reads, j); reach > 0 {
					r.reach[j] = reach
				}
			}
		}
	}
}
