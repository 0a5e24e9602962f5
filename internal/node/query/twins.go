package query

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// RollupTwins is Rollup for twins that no replica has together. It brings all their rows
// here, and holds them while it evaluates. It may fail with pushdown.ErrDeclined.
func (r *Reader) RollupTwins(ctx context.Context, req Request, plan *pushdown.Plan) (*pushdown.Accumulator, Gaps, error) {
	ru := r.newRollup(req, plan)
	gaps, err := ru.cached(ctx, func(ctx context.Context, runs []leg) (gaps Gaps, _ error) {
		for i, run := range runs {
			more, err := ru.evaluateTwins(ctx, run, i == len(runs)-1)
			if gaps.Merge(more); err != nil {
				return gaps, err
			}
		}
		return gaps, nil
	})
	return ru.table, gaps, err
}

// evaluateTwins evaluates a run of steps. All runs read much the same series, so only the last is charged for them in the end.
func (ru *rollup) evaluateTwins(ctx context.Context, run leg, last bool) (Gaps, error) {
	req := ru.request(run.plan)
	read, err := ru.Select(ctx, req)
	if err != nil {
		return read.Gaps, err
	}
	held, sel := (&scan.Page{Series: read.Series}).Cost(), req.selection()
	if last {
		held.Series = 0
	}
	defer func() { _ = req.charge(scan.Cost{Samples: -held.Samples, Series: -held.Series, Bytes: -held.Bytes}) }()
	sel.Plan = run.plan
	return read.Gaps, ru.Scanner.EvaluateTwins(ctx, sel, read.Series, ru.table, ru.chargeGrowth)
}
