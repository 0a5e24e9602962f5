package engine

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// pushedQuery is a subexpression that the replicas can evaluate.
type pushedQuery struct {
	place    *parser.Expr
	plan     pushdown.Plan
	selector *parser.VectorSelector
	// window is the selector with its range, if it has one.
	window *parser.MatrixSelector
	// result is set unless the rows turned out to need the engine.
	result promql.Matrix
	// share pays for that.
	share *share
	// metrics has the names of the metrics that it comes from.
	metrics map[string]bool
	// absent says that the place has absent_over_time, which is left to the engine. The result has the steps with any row.
	absent bool
	// unseen says that it deserves pairs.ErrUnseen.
	unseen bool
}

// bulkyShare is the fraction of a query's limits, by its denominator, from which an operand may be why the query does not fit.
const bulkyShare = 16

// exec runs a query. The replicas evaluate what they can, and the engine sees each
// of their results as a selector whose series have a sample at every step.
func (c *Call) exec(ctx context.Context, q promql.Query) *promql.Result {
	stmt := q.Statement().(*parser.EvalStmt)
	c.study(stmt)
	found := slices.DeleteFunc(findPushdowns(stmt), func(p *pushedQuery) bool {
		return len(c.tenants) > 0 || c.selected[p.selector.LabelMatchers[0]] != nil
	})
	err := together(len(found), func(i int) error { return c.push(ctx, found[i]) })
	c.bulky = false
	for _, p := range found {
		if p.place == &stmt.Expr && err != nil {
			c.noteResult(p.share.taken)
		}
		if p.place != &stmt.Expr && p.share != nil && (p.share.taken.Bytes > c.usage.maxBytes/bulkyShare || p.share.taken.Points > c.limits.MaxSamples/bulkyShare) {
			c.bulky = c.bulky || p.plan.Steps == gridOf(stmt).count
		}
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	var result *promql.Result
	for _, p := range found {
		if p.result == nil {
			continue
		}
		if c.mergeNotes(q, &c.notes, p.notes()); p.place == &stmt.Expr && !p.absent {
			result = &promql.Result{Value: asValue(p.result, stmt)}
			break
		}
		name := &labels.Matcher{Name: rows.MetricName}
		points := int64(p.result.TotalSamples())
		c.count(pushdown.Counts{Read: -points, Used: -points}) // the engine will count them as samples
		all, grown := asSeries(p.result, p.plan.Step)
		if err := p.share.charge(query.Cost{Bytes: grown}); err != nil {
			return &promql.Result{Err: err}
		}
		c.selected[name] = &selected{series: all}
		p.replace(name)
	}
	if result == nil {
		result = c.runEngine(ctx, q)
	}
	c.mergeNotes(q, &result.Warnings, c.notes)
	return result
}

// replace puts a selector for the result in the place.
func (p *pushedQuery) replace(name *labels.Matcher) {
	selector := &parser.VectorSelector{LabelMatchers: []*labels.Matcher{name}, Timestamp: p.selector.Timestamp, PosRange: (*p.place).PositionRange()}
	if !p.absent {
		*p.place = selector
		return
	}
	selector.LabelMatchers = append(selector.LabelMatchers, p.selector.LabelMatchers...) // they give the result its labels
	p.window.VectorSelector, p.window.Range = selector, time.Millisecond
}

// study notes how a statement uses its selectors.
func (c *Call) study(stmt *parser.EvalStmt) {
	c.selected = map[*labels.Matcher]*selected{}
	maps.Copy(c.selected, c.computed)
	c.passOverFilters(stmt)
	c.lookback = stmt.LookbackDelta.Milliseconds()
	c.windows, c.uses, c.apart = findWindows(stmt), findUses(stmt), append(findApart(stmt, c.replicaLabel), c.keptApart...)
}

// engineMillis rounds a time as the engine does.
func engineMillis(t time.Time) int64 { return t.UnixNano() / int64(time.Millisecond) }

// sent returns the plan that the replicas evaluate.
func (p *pushedQuery) sent() *pushdown.Plan {
	if p.plan.DropsName() && p.metric() == "" {
		return p.plan.Named()
	}
	return &p.plan
}

// metric returns the name that all the selected series have, if the selector fixes one.
func (p *pushedQuery) metric() string {
	for _, m := range p.selector.LabelMatchers {
		if m.Name == rows.MetricName && m.Type == labels.MatchEqual {
			return m.Value
		}
	}
	return ""
}

func (c *Call) push(ctx context.Context, p *pushedQuery) error {
	selectors := c.filters.Narrow(p.selector.LabelMatchers)
	if len(selectors) > 1 {
		return nil // a series that passes two filters would count twice
	}
	share := c.newShare()
	req := c.Request(0, 0)
	req.Matchers, req.Charge = selectors[0], c.withinPiece(share.charge)
	req.Subset, req.Piece = c.subset, c.sinceStart
	p.plan.ReplicaLabel = c.replicaLabelOf(p.selector.LabelMatchers)
	table, gaps, err := c.reader.Rollup(ctx, req, p.sent())
	if errors.Is(err, pushdown.ErrPaired) {
		share.refund()
		share = c.newShare()
		req.Charge = c.withinPiece(share.charge)
		table, gaps, err = c.reader.RollupTwins(ctx, req, p.sent())
	}
	if err == nil {
		yield := c.Yielder()
		p.result, err = p.finish(table.GroupsYielding(yield), yield)
	}
	if errors.Is(err, pushdown.ErrDeclined) {
		share.refund()
		return nil
	}
	if p.share = share; err == nil {
		err = share.charge(query.Cost{Bytes: ResultBytes(p.result) - share.taken.Bytes})
	}
	c.NoteGaps(gaps)
	c.noteConflicts(table.Conflicts())
	c.count(table.Count(pushdown.Counts{}))
	p.unseen = table.Unseen.Load()
	return err
}

// finish turns complete groups into series, sorted by their labels. It empties the groups.
func (p *pushedQuery) finish(groups []*pushdown.Group, yield func()) (promql.Matrix, error) {
	if p.metrics = map[string]bool{}; p.sent().KeepName {
		for _, g := range groups {
			p.metrics[rows.LabelValue(g.Labels, rows.MetricName)] = true
		}
		table := pushdown.NewAccumulator(&p.plan)
		if err := table.AddNamed(groups); err != nil {
			return nil, err
		}
		groups = table.GroupsYielding(yield)
	} else if len(groups) > 0 {
		p.metrics[p.metric()] = true
	}
	return asMatrix(&p.plan, p.plan.Start+p.plan.Offset, groups, yield)
}

// asMatrix is finish for the groups of any plan, whose first step is shown at start.
func asMatrix(plan *pushdown.Plan, start int64, groups []*pushdown.Group, yield func()) (promql.Matrix, error) {
	result := make(promql.Matrix, len(groups))
	for i, g := range groups {
		yield()
		points := make([]promql.FPoint, 0, len(g.Aggregates))
		for j, aggregate := range g.Aggregates {
			if aggregate.Count == 0 {
				continue
			}
			v, err := plan.Value(aggregate)
			if err != nil {
				return nil, err
			}
			points = append(points, promql.FPoint{T: start + int64(g.From+j)*plan.Step, F: v})
		}
		result[i], g.Aggregates = promql.Series{Metric: rows.DecodeLabels(g.Labels), Floats: points}, nil
	}
	pushdown.SortYielding(result, byLabels, yield)
	return result, nil
}

func byLabels(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) }

// notes returns those that the engine would have made.
func (p *pushedQuery) notes() (notes annotations.Annotations) {
	if p.unseen {
		notes.Add(pairs.ErrUnseen)
	}
	for metric := range p.metrics {
		counter := slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, func(end string) bool { return strings.HasSuffix(metric, end) })
		if (p.plan.Func == "rate" || p.plan.Func == "increase") && metric != "" && !counter {
			notes.Add(annotations.NewPossibleNonCounterInfo(metric, p.window.PositionRange()))
		}
	}
	return notes
}

// asValue returns the answer to a statement that was pushed down whole.
func asValue(result promql.Matrix, stmt *parser.EvalStmt) parser.Value {
	if stmt.Interval > 0 {
		return result
	}
	vector := make(promql.Vector, len(result))
	for i, s := range result {
		vector[i] = promql.Sample{Metric: s.Metric, T: s.Floats[0].T, F: s.Floats[0].F}
	}
	return vector
}

// asSeries ends each run of points with a stale marker, so that the engine's lookback fills no gap.
// It empties the result, and returns by how much its memory has grown.
func asSeries(result promql.Matrix, step int64) (all []series, grown int64) {
	all = make([]series, len(result))
	for i, s := range result {
		samples := &rows.Samples{Times: make([]int64, 0, len(s.Floats)+1), Values: make([]uint64, 0, len(s.Floats)+1)}
		for j, p := range s.Floats {
			if samples.Append(p.T, math.Float64bits(p.F), ""); j+1 == len(s.Floats) || s.Floats[j+1].T != p.T+step {
				samples.Append(p.T+step, value.StaleNaN, "")
			}
		}
		all[i] = series{labels: s.Metric, samples: samples}
		result[i].Floats, grown = nil, grown+pointBytes*int64(cap(samples.Times)-cap(s.Floats))
	}
	return all, grown
}
