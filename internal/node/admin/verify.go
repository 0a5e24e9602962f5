package admin

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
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

// A keeper that is up has as long as a member to get what it lacks, and is looked at every keeperLook meanwhile.
const keeperPatience, keeperLook = 10 * time.Second, time.Second

// missing lists the cluster's holes, and the keepers that lack rows which are short of a copy. Late rows that were
// written during a move are short for a moment, so a keeper that is up is listed only if it lacks some at every look.
// Nor is it during a backfill of those keys, in which it waits on purpose.
func (a *Admin) missing(ctx context.Context) []verify.Problem {
	rt := a.cfg.Runtime
	c := a.takeCensus(ctx)
	problems, deadline := c.missing(), rt.Uptime()+keeperPatience
	mayMend := func(p verify.Problem) bool { return p.Kind == verify.Behind && !c.down[p.Node] }
	for slices.ContainsFunc(problems, mayMend) && rt.Uptime() < deadline && sched.Sleep(ctx, rt, keeperLook) {
		before := problems
		c = a.takeCensus(ctx)
		problems = slices.DeleteFunc(c.missing(), func(p verify.Problem) bool {
			lasts := slices.ContainsFunc(before, func(old verify.Problem) bool { return old.Node == p.Node && old.Shard.Overlaps(p.Shard) })
			return mayMend(p) && (!lasts || c.backfills(p.Shard))
		})
	}
	return problems
}

// backfills reports whether a node that a shard on keys involves is taking many late rows.
func (c *census) backfills(keys extent.Range) bool {
	return slices.ContainsFunc(c.nodes, func(w witness) bool {
		return w.err == nil && w.report.Backfilling && c.involves(w.ID, extent.Ranges{keys})
	})
}

// missing is one look's problems.
func (c *census) missing() (problems []verify.Problem) {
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
