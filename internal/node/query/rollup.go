package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Rollup evaluates a valid plan over the series that a request selects; the plan
// sets the times. The replica that has most of the rows of some keys evaluates them.
// Where none can, the rows are merged here first, as for Select. It may fail with
// rollup.ErrDeclined.
func (r *Reader) Rollup(ctx context.Context, req Request, plan *pushdown.Plan) (*pushdown.Accumulator, Gaps, error) {
	req.MinTime, req.MaxTime = plan.Times()
	req.Windows = scan.SparseWindows(plan.Start, plan.Step, plan.Window)
	sel := req.selection()
	sel.Plan = plan
	table := pushdown.NewAccumulator(plan)
	var chargedCells, chargedBytes atomic.Int64
	chargeGrowth := func() error {
		cells, bytes := table.Size()
		return cmp.Or(req.charge(scan.Cost{Points: cells - chargedCells.Swap(cells), Bytes: bytes - chargedBytes.Swap(bytes)}), ctx.Err())
	}
	gaps, err := r.run(ctx, req, sel, shardWidth, func(p *scan.Page) error {
		if p.Rolled != nil {
			for _, g := range p.Rolled.Groups {
				table.Merge(g)
			}
			table.NoteConflicts(p.Rolled.Conflicts)
		}
		evaluator := table.NewEvaluator()
		for i := range p.Series {
			if err := cmp.Or(evaluator.Add(p.Series[i].Labels, &p.Series[i].Samples), chargeGrowth()); err != nil {
				return err
			}
		}
		evaluator.Flush()
		return chargeGrowth()
	})
	return table, gaps, err
}

// nextRolledPage has one replica roll up the lowest keys of want. It returns no
// page unless a replica read all of want on those keys, its own or borrowed.
func (s *shardRead) nextRolledPage(ctx context.Context) (*scan.Page, error) {
	var tried []quorum.NodeID
	for {
		sources := s.untried(s.want, tried)
		sources = slices.DeleteFunc(sources, func(src source) bool { return src.lacks > maxBorrowedShare })
		if len(sources) == 0 {
			return nil, nil
		}
		req := s.request(s.sel, s.want)
		// Of open days, the next member is likelier to have everything than a loan is to be cheap.
		if req.MayBorrow = s.want[0].Day < req.Open; req.MayBorrow {
			req.Lenders = s.poll.answers().lenders(s.want, "")
		}
		p, spent, err := s.fetch(ctx, sources, req)
		switch tried = append(tried, spent...); {
		case isFinal(err):
			return nil, err
		case err != nil:
			return nil, ctx.Err()
		case len(s.missing(p)) == 0:
			s.metrics.rolled.Inc()
			return p, nil
		}
	}
}
