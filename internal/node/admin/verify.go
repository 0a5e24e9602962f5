package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
)

// Verify compares the rows of every shard's members and every shelf's keepers. It calls progress, which may
// be nil and must not block, after each step.
func (a *Admin) Verify(ctx context.Context, progress func(adminapi.Verification)) adminapi.Verification {
	report := func(r verify.Result) {
		if progress != nil {
			progress(adminapi.Verification(r))
		}
	}
	a.cfg.View.Adopt(a.cfg.Census.Take(ctx).Table...) // this node's records of others' shards may be a minute old
	return adminapi.Verification(a.Verifier.Run(ctx, report, a.missing))
}

// missing counts the copies, and lists what that shows beyond the problems that reading has found:
// the holes and doubts, and who lacks rows that have too few copies.
func (a *Admin) missing(ctx context.Context, found []verify.Problem) (problems []verify.Problem) {
	last, uncounted, owed := a.cfg.Census.LastingShortages(ctx)
	c := censusView{last}
	for _, r := range c.Table {
		named := c.losses(r)
		if len(named) == 0 {
			named = c.lackingKeepers(r, owed.Overlaps(r.Keys))
		}
		problems = append(problems, named...)
		switch {
		case len(named) > 0 || slices.ContainsFunc(found, func(p verify.Problem) bool { return p.Shard.Overlaps(r.Keys) }):
		case uncounted.Overlaps(r.Keys):
			problems = append(problems, verify.Problem{Kind: verify.Unchecked, Shard: r.Keys, Detail: c.explain("its copies could not be counted", r)})
		case owed.Overlaps(r.Keys) || !c.CopiesOf(r).Three && slices.ContainsFunc(r.Members[:], c.isOut):
			problems = append(problems, verify.Problem{Kind: verify.Behind, Shard: r.Keys, Detail: c.explain("some rows are short of a copy", r)})
		}
	}
	return problems
}

// losses lists a shard's holes and doubts.
func (c censusView) losses(r *quorum.Record) (problems []verify.Problem) {
	for _, h := range c.holesOf(r) {
		problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: h.Shard, Day: h.Day, Detail: "see " + h.ID + " in `stemma holes`"})
	}
	for _, d := range r.Doubts {
		problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: r.Keys, Detail: "see " + doubtID(d) + " in `stemma holes`"})
	}
	return problems
}

// lackingKeepers lists the keepers that lack rows of a shard and cannot fetch them, and if the shortage has lasted all that lack any.
func (c censusView) lackingKeepers(r *quorum.Record, lasted bool) (problems []verify.Problem) {
	for _, lack := range c.CopiesOf(r).Past.Lacking {
		if lasted || lack.Keeper == "" || c.Down[lack.Keeper] || slices.Contains(c.Unwell, lack.Keeper) {
			detail := "about " + phrase.Size(lack.Bytes) + " of past days is short of its copy"
			problems = append(problems, verify.Problem{Kind: verify.Behind, Node: lack.Keeper, Shard: r.Keys, Detail: detail})
		}
	}
	return problems
}

// isOut reports whether a seat's copy does not count, or is on a node that another stands in for.
func (c censusView) isOut(m quorum.Member) bool {
	return m.Forgotten || m.For != "" || c.Down[m.Node] || slices.Contains(c.Unwell, m.Node)
}

// explain adds to a finding what is wrong with the shard's members.
func (c censusView) explain(finding string, r *quorum.Record) string {
	return strings.Join(append([]string{finding}, c.Unconverged(r)...), "; ")
}
