package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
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
	a.cfg.View.Adopt(a.takeCensus(ctx).table...) // this node's records of others' shards may be a minute old
	return Verification(a.Verifier.Run(ctx, report, a.missing))
}

// Writes that are short of a copy have copyPatience to get it, and are looked at after pauses that double from firstCopyLook to lastCopyLook.
const copyPatience, firstCopyLook, lastCopyLook = 10 * time.Second, 50 * time.Millisecond, time.Second

// missing counts the copies, and lists what that shows beyond the problems that reading has found. Under
// ingest some write is always on its way, so only those count that are short of a copy at every look.
func (a *Admin) missing(ctx context.Context, found []verify.Problem) []verify.Problem {
	rt, all := a.cfg.Runtime, extent.Ranges{extent.All}
	left, deadline := arrears{uncounted: all}, rt.Uptime()+copyPatience
	var pause sched.Backoff
	for {
		c := a.countCopies(ctx, repair.Terms{Keys: all, Itemize: true})
		if left.note(c); len(left.keys()) == 0 || rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, pause.Next(firstCopyLook, lastCopyLook)) {
			return c.missing(&left, found)
		}
	}
}

// missing lists the holes and doubts, and who lacks rows that have too few copies.
func (c *census) missing(left *arrears, found []verify.Problem) (problems []verify.Problem) {
	owed := left.owed.Keys()
	for _, r := range c.table {
		named := c.losses(r)
		if len(named) == 0 {
			named = c.lackingKeepers(r, owed.Overlaps(r.Keys))
		}
		problems = append(problems, named...)
		switch {
		case len(named) > 0 || slices.ContainsFunc(found, func(p verify.Problem) bool { return p.Shard.Overlaps(r.Keys) }):
		case left.uncounted.Overlaps(r.Keys):
			problems = append(problems, verify.Problem{Kind: verify.Unchecked, Shard: r.Keys, Detail: c.explain("its copies could not be counted", r)})
		case owed.Overlaps(r.Keys) || !c.copiesOf(r).three && slices.ContainsFunc(r.Members[:], c.isOut):
			problems = append(problems, verify.Problem{Kind: verify.Behind, Shard: r.Keys, Detail: c.explain("some rows are short of a copy", r)})
		}
	}
	return problems
}

// losses lists a shard's holes and doubts.
func (c *census) losses(r *quorum.Record) (problems []verify.Problem) {
	for _, h := range c.holesOf(r) {
		problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: h.Shard, Day: h.Day, Detail: "see " + h.ID + " in `stemma holes`"})
	}
	for _, d := range r.Doubts {
		problems = append(problems, verify.Problem{Kind: verify.Missing, Shard: r.Keys, Detail: "see " + doubtID(d) + " in `stemma holes`"})
	}
	return problems
}

// lackingKeepers lists the keepers that lack rows of a shard and cannot fetch them, and if the shortage has lasted all that lack any.
func (c *census) lackingKeepers(r *quorum.Record, lasted bool) (problems []verify.Problem) {
	for _, lack := range c.copiesOf(r).past.Lacking {
		if lasted || lack.Keeper == "" || c.down[lack.Keeper] || slices.Contains(c.unwell, lack.Keeper) {
			detail := "about " + size(lack.Bytes) + " of past days is short of its copy"
			problems = append(problems, verify.Problem{Kind: verify.Behind, Node: lack.Keeper, Shard: r.Keys, Detail: detail})
		}
	}
	return problems
}

// isOut reports whether a seat's copy does not count, or is on a node that another stands in for.
func (c *census) isOut(m quorum.Member) bool {
	return m.Forgotten || m.For != "" || c.down[m.Node] || slices.Contains(c.unwell, m.Node)
}

// explain adds to a finding what is wrong with the shard's members.
func (c *census) explain(finding string, r *quorum.Record) string {
	return strings.Join(append([]string{finding}, c.unconverged(r)...), "; ")
}
