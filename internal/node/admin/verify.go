package admin

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
)

// Verification is the progress of a comparison of replicas, and at last its result.
type Verification verify.Result

// Verify compares the rows of every shard's members. It calls progress, which may
// be nil and must not block, after each step.
func (a *Admin) Verify(ctx context.Context, progress func(Verification)) Verification {
	report := func(r verify.Result) {
		if progress != nil {
			progress(Verification(r))
		}
	}
	return Verification(a.Verifier.Run(ctx, report, a.missing))
}

// missing lists the cluster's holes as problems.
func (a *Admin) missing(ctx context.Context) (problems []verify.Problem) {
	for _, h := range a.Holes(ctx).Holes {
		detail := "see " + h.ID + " in `stemma holes`"
		problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: h.Shard, Day: h.Day, Detail: detail})
	}
	return problems
}
