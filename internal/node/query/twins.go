package query

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// RollupTwins is Rollup for twins that no replica has together. It brings all their rows
// here, and holds them while it evaluates. It may fail with pushdown.ErrDeclined.
func (r *Reader) RollupTwins(ctx context.Context, req Request, plan *pushdown.Plan) (*pushdown.Accumulator, Gaps, error) {
	ru := &rollup{Reader: r, req: req, table: pushdown.NewAccumulator(plan)}
	req.MinTime, req.MaxTime = plan.Times()
	req.Windows = scan.SparseWindows(plan.Start, plan.Step, plan.Window)
	read, err := r.Select(ctx, req)
	if err != nil {
		return ru.table, read.Gaps, err
	}
	held, sel := (&scan.Page{Series: read.Series}).Cost(), req.selection()
	defer func() { _ = req.charge(scan.Cost{Samples: -held.Samples, Bytes: -held.Bytes}) }()
	sel.Plan = plan
	return ru.table, read.Gaps, r.Scanner.EvaluateTwins(ctx, sel, read.Series, ru.table, ru.chargeGrowth)
}
