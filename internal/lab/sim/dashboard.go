package sim

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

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
