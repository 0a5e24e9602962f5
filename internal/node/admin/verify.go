package admin

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
)

// Verification is the progress of a comparison of replicas, and at last its result.
type Verification verify.Result

// Verify compares the rows of every shard's members and every shelf's keepers. It calls progress, which may
// be nil and must not block, after each step.
func (a *Admin) Verify(ctx context.Context, progress func(Verification)) Verification {
	report := func(r verify.Result) {
		if progress != nil {
			progress(Verification(r))
		}
	}
	return Verification(a.Verifier.Run(ctx, report, a.missing))
}

// missing lists as problems the cluster's holes, and the keepers that lack rows which are short of a copy.
func (a *Admin) missing(ctx context.Context) (problems []verify.Problem) {
	c := a.takeCensus(ctx)
	for _, r := range c.table {
		holes := c.holesOf(r)
		for _, h := range holes {
			detail := "see " + h.ID + " in `stemma holes`"
			problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: h.Shard, Day: h.Day, Detail: detail})
		}
		for _, lack := range c.copiesOf(r).past.Lacking {
			if lack.Keeper != "" && len(holes) == 0 {
				detail := "about " + size(lack.Bytes) + " of past days is short of its copy"
				problems = append(problems, verify.Problem{Kind: verify.Behind, Node: lack.Keeper, Shard: r.Keys, Detail: detail})
			}
		}
	}
	return problems
}
