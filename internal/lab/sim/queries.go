package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

var errPartial = errors.New("the answer is partial")

// Query asks a node, and checks the answer against the ledger. It returns an error unless the answer is whole.
func (c *Cluster) Query(via *Host, req query.Request) error {
	end := c.beginRequest(&c.Stats.Queries)
	err := via.operate(func(ctx context.Context, n *node.Node) error {
		asked := c.World.Elapsed()
		read := pick(c.rand, selectRows, selectRows, streamRows)
		if req.LabelsOnly {
			read = pick(c.rand, selectRows, c.listIDs)
		}
		answer, err := read(ctx, n, req)
		if err != nil {
			return err
		}
		if err := c.ledger.checkAnswer(req, asked, c.horizon(), answer); err != nil {
			c.Failf("query %+v via %s, asked at %.6f: %w", req, via, asked.Seconds(), err)
		}
		for _, gap := range answer.Gaps.List {
			if !req.Partial && !gap.Accepted {
				c.Failf("query %+v via %s was not refused, though %v", req, via, gap)
			}
		}
		return partial(answer.Gaps)
	})
	end(err)
	c.World.Tracef("client queried %s via %s: %v", req.Tenant, via, err)
	return err
}

func selectRows(ctx context.Context, n *node.Node, req query.Request) (query.Result, error) {
	return n.Reader.Select(ctx, req)
}

func streamRows(ctx context.Context, n *node.Node, req query.Request) (answer query.Result, err error) {
	answer.Gaps, err = n.Reader.Stream(ctx, req, func(s query.Series) error {
		answer.Series = append(answer.Series, query.Series{Series: s.Series, Samples: s.Clone()})
		return nil
	})
	return answer, err
}

// listIDs stands for the calls about labels. A series is known by its id, so the answer can be checked as a list of series.
func (c *Cluster) listIDs(ctx context.Context, n *node.Node, req query.Request) (query.Result, error) {
	ids, gaps, err := n.Reader.LabelValues(ctx, req, idLabel)
	answer := query.Result{Gaps: gaps}
	for _, id := range ids {
		i := slices.IndexFunc(c.Series, func(s *rows.Series) bool { return s.Tenant == req.Tenant && rows.LabelValue(s.Labels, idLabel) == id })
		if i < 0 {
			c.Failf("nobody sent a series with the id %q", id)
		}
		answer.Series = append(answer.Series, query.Series{Series: c.Series[i]})
	}
	return answer, err
}

// Count has a node evaluate sum by (id) (count_over_time(...)), and checks the answer. It returns an error unless that is whole.
func (c *Cluster) Count(via *Host, req query.Request) error {
	return c.count(via, req, 1, (*query.Reader).Rollup)
}

// Panel is Count for a graph of a tenant's last days. Its steps are always the same, so most come from the result cache.
func (c *Cluster) Panel(via *Host, tenant string) error {
	return c.panel(via, tenant, (*query.Reader).Rollup)
}

// ComputedPanel is Panel for an expression around the count, whose answer is cached too.
func (c *Cluster) ComputedPanel(via *Host, tenant string) error { return c.panel(via, tenant, recall) }

type rollup func(*query.Reader, context.Context, query.Request, *pushdown.Plan) (*pushdown.Accumulator, query.Gaps, error)

var recall rollup = func(r *query.Reader, ctx context.Context, req query.Request, plan *pushdown.Plan) (*pushdown.Accumulator, query.Gaps, error) {
	return r.Recall(ctx, req, &query.Expression{
		Name: "panel", Selectors: [][]*labels.Matcher{req.Matchers},
		Windows: pushdown.Plan{Start: plan.Start, Step: plan.Step, Steps: plan.Steps, Window: plan.Window},
		Evaluate: func(ctx context.Context, first, steps int, table *pushdown.Accumulator) (query.Gaps, error) {
			operand, gaps, err := r.Rollup(ctx, req, plan.Slice(first, first+steps))
			for _, g := range operand.Groups() {
				g.From += first
				table.Merge(g)
			}
			return gaps, err
		},
	})
}

func (c *Cluster) panel(via *Host, tenant string, by rollup) error {
	const steps, step = 8, 12 * time.Hour
	end := c.World.Now().Truncate(step).Add(step)
	return c.count(via, query.Request{Tenant: tenant, MinTime: end.Add(-steps*step).UnixMilli() + 1, MaxTime: end.UnixMilli()}, steps, by)
}

// count cuts the request's times into so many windows.
func (c *Cluster) count(via *Host, req query.Request, steps int, by rollup) error {
	window := (req.MaxTime - req.MinTime + 1) / int64(steps)
	plan := &pushdown.Plan{
		Start: req.MinTime + window - 1, Step: window, Steps: steps, Window: window,
		Func: "count_over_time", Op: pushdown.Sum, Grouping: []string{idLabel},
	}
	req.LabelsOnly = false
	end := c.beginRequest(&c.Stats.Queries)
	err := via.operate(func(ctx context.Context, n *node.Node) error {
		asked := c.World.Elapsed()
		table, gaps, err := by(n.Reader, ctx, req, plan)
		if err != nil {
			return err
		}
		for step := range steps {
			counts, some := map[string]int{}, req
			for _, g := range table.Groups() {
				if i := step - g.From; 0 <= i && i < len(g.Aggregates) {
					counts[rows.LabelValue(g.Labels, idLabel)] += int(g.Aggregates[i].Value)
				}
			}
			some.MinTime, some.MaxTime = plan.Slice(step, step+1).Times()
			if err := c.ledger.checkCounts(some, asked, c.horizon(), counts, gaps); err != nil {
				c.Failf("count %+v via %s, asked at %.6f: %w", some, via, asked.Seconds(), err)
			}
		}
		return partial(gaps)
	})
	end(err)
	c.World.Tracef("client counted %s via %s: %v", req.Tenant, via, err)
	return err
}

func partial(gaps query.Gaps) error {
	if gaps.IsEmpty() {
		return nil
	}
	return fmt.Errorf("%w: %q", errPartial, gaps.Strings())
}

// QueryAll asks a node for every row of each tenant. It returns an error unless all the answers are whole.
func (c *Cluster) QueryAll(via *Host, allowGaps bool) (err error) {
	for i := 0; i < len(c.Series); i += c.SeriesPerTenant {
		req := query.Request{Tenant: c.Series[i].Tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64, Partial: allowGaps}
		err = errors.Join(err, c.Query(via, req))
	}
	return err
}

// randomQuery selects the given row and more: its series, metric or tenant, over a time from an instant to days.
func (c *Cluster) randomQuery(r *Row) query.Request {
	reach := func() int64 { return pick(c.rand, 0, time.Second, time.Minute, time.Hour, 4*day).Milliseconds() }
	req := query.Request{
		Tenant: r.series.Tenant, MinTime: r.time - reach(), MaxTime: r.time + reach(),
		Partial: c.World.Chance(0.3), LabelsOnly: c.World.Chance(0.1),
	}
	for _, name := range []string{rows.MetricName, idLabel} {
		if c.World.Chance(0.5) {
			req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, name, rows.LabelValue(r.series.Labels, name)))
		}
	}
	return req
}

// Dashboard returns the rows that each of several panels counts, whose results are cached on different nodes.
// The ledger lets a failed write be seen or not, so only a comparison with noCache can tell whether they are stale.
func (c *Cluster) Dashboard(via *Host, tenant string, noCache bool) (totals [12]int, err error) {
	const steps, step = 8, 12 * time.Hour
	plan := &pushdown.Plan{
		Start: c.World.Now().Truncate(step).Add((2 - steps) * step).UnixMilli(), Step: step.Milliseconds(), Steps: steps, Window: step.Milliseconds(),
		Func: "count_over_time", Op: pushdown.Sum,
	}
	for i := 0; i < len(totals) && err == nil; i++ {
		req := query.Request{Tenant: tenant, NoCache: noCache, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "panel", fmt.Sprint(i))}}
		by := recall
		if noCache || i%2 == 0 {
			by = (*query.Reader).Rollup
		}
		err = via.operate(func(ctx context.Context, n *node.Node) error {
			table, gaps, err := by(n.Reader, ctx, req, plan)
			for _, g := range table.Groups() {
				for _, a := range g.Aggregates {
					totals[i] += int(a.Value)
				}
			}
			return cmp.Or(err, partial(gaps))
		})
	}
	return totals, err
}
