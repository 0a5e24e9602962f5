package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A key is a hash of all a series' labels, so twins lie anywhere in their metric. They can be
// evaluated only where all the selected series are at hand together.

// twinsPerTask is how many joined series a task evaluates in one turn.
const twinsPerTask = 64

// Scan returns the selected rows of the lowest keys in req.Want that fit a page. If it is to evaluate twins, and
// the whole selection is not on one page of this node, it fails with pushdown.ErrPaired.
func (r *Scanner) Scan(ctx context.Context, req *Request) (*Page, error) {
	p, err := r.scanPage(ctx, req)
	sel := &req.Selection
	if !errors.Is(err, pushdown.ErrPaired) || !sel.Plan.MayJoin && !sel.Plan.MayJoinPeaks || len(sel.Keys().Subtract(req.Want.Keys())) > 0 {
		return p, err
	}
	raw := *req
	raw.Selection = *sel.Raw()
	if p, err = r.scanPage(ctx, &raw); err != nil {
		return nil, err
	}
	if p.Last.Less(sel.Keys().Hull().Last) {
		return nil, pushdown.ErrPaired
	}
	table := pushdown.NewAccumulator(sel.Plan)
	err = r.EvaluateTwins(ctx, sel, p.Series, table, func() error {
		if _, bytes := table.Size(); bytes/rowBytes > pageSlack*r.cfg.PageRows {
			return pushdown.ErrPaired
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	rolled := &Rolled{Groups: table.Groups(), Conflicts: table.Conflicts(), Unseen: table.Unseen.Load(), Series: int64(len(p.Series))}
	rolled.Samples = table.Count(pushdown.Counts{})
	return &Page{Last: p.Last, Read: p.Read, Arrived: p.Arrived, Rolled: rolled}, nil
}

// EvaluateTwins joins all the series of a selection, and adds them to a table that has its plan's steps, on several
// cores. It changes their rows. Each time that the table has grown it calls grown, whose error ends it.
func (r *Scanner) EvaluateTwins(ctx context.Context, sel *Selection, all []Series, table *pushdown.Accumulator, grown func() error) error {
	var (
		decoded int64
		visited atomic.Int64
	)
	series := make([]pairs.Series, len(all))
	for i := range all {
		s := &all[i]
		if slices.ContainsFunc(s.Extras, rows.IsHistogram) {
			return pushdown.ErrDeclined
		}
		series[i], decoded = pairs.Series{Labels: s.Labels, Samples: &s.Samples}, decoded+int64(s.Len())
	}
	chunks := slices.Collect(slices.Chunk(pairs.Group(series, sel.Plan.ReplicaLabel), twinsPerTask))
	evaluate := func(chunk []pairs.Twins) error {
		turn := r.cfg.Shares.Turn(sel.Tenant)
		pause := func(points int64) error {
			turn.Yield(ctx)
			return cmp.Or(ctx.Err(), r.checkPace(sel, visited.Add(points), decoded))
		}
		evaluator := table.NewEvaluatorOf(sel.Plan, pause)
		if err := turn.Begin(ctx); err != nil {
			return err
		}
		defer turn.End()
		defer evaluator.Flush()
		for _, twins := range chunk {
			if err := cmp.Or(evaluator.AddTwins(twins), pause(0)); err != nil {
				return err
			}
		}
		return nil
	}
	var (
		begun   atomic.Int64
		failure sched.FirstError
	)
	r.pool.work(len(chunks), 0, func() bool {
		i := int(begun.Add(1)) - 1
		if i >= len(chunks) || failure.Err() != nil {
			return false
		}
		failure.Set(cmp.Or(evaluate(chunks[i]), grown()))
		return true
	})
	return failure.Err()
}
