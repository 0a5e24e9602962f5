package ruler

import (
	"context"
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
	// needsAll says that the query's answer can be wrong, and not only short, if some of the series are missing.
	needsAll bool
}

func selectorsOf(expr parser.Expr) (selectors []selector) {
	query := new(byte)
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		vector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		s := selector{query: query, needsAll: combines(append(slices.Clip(path), node))}
		for _, m := range vector.LabelMatchers {
			s.matchers = append(s.matchers, labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
		}
		selectors = append(selectors, s)
		return nil
	})
	return selectors
}

// combines reports whether any node on a path down to a selector makes one result of several of its series, or of their absence.
func combines(path []parser.Node) bool {
	for i, node := range path {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			return true
		case *parser.Call:
			if slices.Contains(combining, n.Func.Name) {
				return true
			}
		case *parser.BinaryExpr:
			left, m := path[i+1] == n.LHS, n.VectorMatching
			if (n.Op == parser.LOR && left) || (n.Op == parser.LUNLESS && !left) || (m != nil && m.FillValues != parser.VectorMatchFillValues{}) {
				return true
			}
		}
	}
	return false
}

var combining = []string{"absent", "absent_over_time", "scalar", "info", "histogram_quantile", "histogram_quantiles", "histogram_fraction"}

// metric returns the one that the selector names, if it does.
func (s selector) metric() (name string, one bool) {
	for _, m := range s.matchers {
		if m.Name == rows.MetricName && m.Type == labels.MatchEqual {
			return m.Value, true
		}
	}
	return "", false
}

func (s selector) hasName() bool {
	return slices.ContainsFunc(s.matchers, func(m labels.Matcher) bool {
		return m.Name == rows.MetricName && (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp)
	})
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

// reads reports whether some selectors may read what a rule writes.
func (m matching) reads(selectors []selector, o output) bool {
	return slices.ContainsFunc(selectors, func(s selector) bool { return m.mayRead(s, o) })
}

// link notes which of a group's rules each may read.
func (m matching) link(rules []*rule) {
	for i, r := range rules {
		for j, other := range rules {
			switch {
			case !m.reads(r.selectors, other.output):
			case j >= i:
				r.readsAhead = append(r.readsAhead, j)
			default:
				r.reads = append(r.reads, j)
			}
		}
	}
	for i, r := range rules {
		named := r.named()
		for _, j := range r.readsAhead {
			if j > i && m.reads(named, rules[j].output) && !dependsOn(rules, j, i, make([]bool, len(rules))) {
				r.laterSources = append(r.laterSources, j)
			}
		}
	}
}

// named returns those of the rule's selectors that name their metrics.
func (r *rule) named() []selector {
	return slices.DeleteFunc(slices.Clone(r.selectors), func(s selector) bool { return !s.hasName() })
}

// dependsOn reports whether one rule waits for another, perhaps through more. It skips the rules that it has seen.
func dependsOn(rules []*rule, i, on int, seen []bool) bool {
	if i == on || seen[i] {
		return i == on
	}
	seen[i] = true
	through := func(j int) bool { return dependsOn(rules, j, on, seen) }
	return slices.ContainsFunc(rules[i].reads, through) || slices.ContainsFunc(rules[i].laterSources, through)
}
