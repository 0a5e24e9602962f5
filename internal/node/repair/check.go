package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// checkTimeout is how long Check waits for other holders.
	checkTimeout = 2 * time.Second
	// arrivalWait is how long Check waits for saved writes that are still on their way to this node.
	arrivalWait = 50 * time.Millisecond
)

// Check asks every holder of this node's shards, and reports how the node stands.
// It starts no repair, so that looking at a cluster never helps it to heal.
func (r *Repairer) Check(ctx context.Context) Report {
	asking, cancel := r.rt.WithTimeout(ctx, checkTimeout)
	defer cancel()
	findings := r.inquire(asking, r.view.Mine())
	seated := slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool { return f.record.Member(f.own.node) == nil })
	r.takeCensus(asking, seated)
	r.takeCensus(asking, slices.DeleteFunc(seated, func(f *finding) bool { return f.obstacle() != "" || len(r.exposed(f)) == 0 }))

	report := Report{Shards: make([]ShardStatus, len(findings))}
	due := make([][]extent.DayExtent, len(findings))
	for i, f := range findings {
		report.Shards[i] = ShardStatus{Record: f.record, Proven: f.own.proven, Reason: f.obstacle(), Bytes: r.store.Size(f.record.Keys)}
		if f.record.Member(f.own.node) != nil {
			due[i] = f.due(r.view.PurgeLine())
		}
	}
	// Waiting is worth it only if it can make the whole node converged.
	patience := arrivalWait
	if slices.ContainsFunc(report.Shards, func(s ShardStatus) bool { return s.Reason != "" && s.Record.Member(r.view.Self()) != nil }) {
		patience = 0
	}
	r.awaitArrival(ctx, due, patience)
	for i, f := range findings {
		if f.record.Member(f.own.node) != nil {
			r.judge(ctx, &report.Shards[i], f, due[i])
		}
	}
	report.BytesIn = r.cfg.Fetcher.BytesIn()
	return report
}

// obstacle says what keeps the answers from showing convergence, whatever the node holds.
func (f *finding) obstacle() string {
	if f.record.Member(f.own.node) == nil {
		return ""
	}
	if move := f.record.Move; move != nil {
		return fmt.Sprintf("moving from %s to %s", move.Leaving, move.Joining)
	}
	voters := f.voters()
	for _, n := range f.record.Voters() {
		if slices.Contains(f.silent, n) {
			return fmt.Sprintf("%s does not answer", n)
		}
		if !slices.ContainsFunc(voters, func(h *holding) bool { return h.node == n }) {
			return fmt.Sprintf("%s is not proven", n)
		}
	}
	return ""
}

// required returns the writes of a day that may have been saved, and have not been given up for lost.
func (f *finding) required(day extent.Day) extent.Extent {
	required := store.CellOn(f.own.cells, day).Known.Extent
	if voters := f.voters(); len(voters) == quorum.Replicas {
		required = quorum.Required(required, store.CellOn(voters[1].cells, day).Known.Extent, store.CellOn(voters[2].cells, day).Known.Extent)
	}
	return required.Subtract(f.record.Accepted(day))
}

// due returns what this node should hold of the open days and did not: every write
// that may be saved, and every other that some holder has and that is not in flight.
func (f *finding) due(purgeLine extent.Day) []extent.DayExtent {
	inFlight := f.inFlight()
	var due extent.ByDay
	for _, day := range f.days(max(purgeLine, f.history.Open)) {
		elsewhere := f.heldElsewhere(day).Once
		due = due.With(day, f.required(day).Union(elsewhere.WithoutIDs(inFlight)).Subtract(store.CellOn(f.own.cells, day).Held))
	}
	return due
}

// exposed is due for the closed days. It has the writes that lack a third copy, or a copy in one of
// the members' zones, whoever holds the others. It also has those that this node has yet to learn of (rule H4).
func (r *Repairer) exposed(f *finding) (exposed extent.ByDay) {
	zones, undecided := map[string]extent.ByDay{}, f.undecided()
	var somewhere extent.ByDay
	for node, held := range f.closed.Held { // the order makes no difference
		zone := r.view.Zone(node)
		zones[zone], somewhere = extent.UnionByDay(zones[zone], held), extent.UnionByDay(somewhere, held)
	}
	var spread []string
	for _, m := range f.record.Members {
		spread = append(spread, r.view.Zone(m.Node))
	}
	slices.Sort(spread)
	for _, day := range f.days(r.view.PurgeLine()) {
		if !f.history.Closed(day) {
			break
		}
		known, required := store.CellOn(f.own.cells, day).Known.Extent, f.required(day)
		writes := required.Union(somewhere.On(day).WithoutIDs(undecided))
		var inZones extent.Tally
		for _, held := range zones {
			inZones.Add(held.On(day))
		}
		safe := f.copies(day, writes).Thrice.Intersect(inZones.AtLeast(len(slices.Compact(slices.Clone(spread)))))
		if knowsAll(f.record, f.own.node) {
			safe = safe.Intersect(known.Union(required))
		}
		exposed = exposed.With(day, writes.Subtract(safe))
	}
	return exposed
}

// awaitArrival takes what the node comes to hold within patience out of due.
func (r *Repairer) awaitArrival(ctx context.Context, due [][]extent.DayExtent, patience time.Duration) {
	ctx, cancel := r.rt.WithTimeout(ctx, patience)
	defer cancel()
	for {
		grown, waiting := r.store.Changes(), false
		for _, wants := range due {
			for i, w := range wants {
				if !w.Extent.IsEmpty() {
					wants[i].Extent = r.stillUnheld(w.Day, w.Extent)
					waiting = waiting || !wants[i].Extent.IsEmpty()
				}
			}
		}
		if !waiting || patience == 0 || !r.rt.Wait(ctx, grown, sched.Forever) || ctx.Err() != nil {
			return
		}
	}
}

// judge completes a member's status from what it still lacks, and what the keepers do.
func (r *Repairer) judge(ctx context.Context, status *ShardStatus, f *finding, due extent.ByDay) {
	exposed, unheld := r.exposed(f), f.unheld(r.view.PurgeLine())
	var suspected extent.ByDay
	for _, w := range slices.Concat(exposed, due).Since(r.view.PurgeLine()) {
		copies, unsaved := f.copies(w.Day, w.Extent), f.unsaved(w.Day)
		status.Wants += len(w.Extent.Keys())
		status.OneCopy += len(copies.Once.Subtract(copies.Twice).Keys())
		status.NoCopy += len(w.Extent.Subtract(copies.Once).Subtract(unsaved).Keys())
		if len(f.silent) == 0 {
			suspected = suspected.With(w.Day, w.Extent.Intersect(unheld.On(w.Day)).Subtract(unsaved).WithoutIDs(f.undecided()))
		}
	}
	holes, search := r.absent(ctx, f, suspected)
	for _, hole := range holes {
		status.Holes = append(status.Holes, r.describe(f, search, hole.Day, hole.Extent))
	}
	switch {
	case status.Reason != "" || status.Wants == 0:
	case len(due.Keys()) > 0:
		status.Reason = fmt.Sprintf("%s lacks writes on %d key ranges", f.own.node, status.Wants)
	default:
		status.Reason = "past days are short of a copy"
	}
	status.Converged = status.Reason == ""
	if len(f.record.Doubts) > 0 {
		status.Uninformed = r.uninformed(ctx, f, due)
	}
}

func (r *Repairer) describe(f *finding, search *keep.Search, day extent.Day, lost extent.Extent) Hole {
	hole := Hole{Day: day, Extent: lost, Cause: "no holder has a copy: the nodes that committed these writes have lost their disks or logs"}
	hole.MinTime, hole.MaxTime = store.CellOn(r.store.Cells(f.record.Keys, day, day), day).Known.Bounds(lost, day)
	for _, keys := range lost.Keys() {
		hole.Tenants = append(hole.Tenants, r.store.Tenants(keys)...)
	}
	slices.Sort(hole.Tenants)
	hole.Tenants = slices.DeleteFunc(slices.Compact(hole.Tenants), func(tenant string) bool {
		return r.store.LostWithout(tenant, day, day).On(day).Contains(lost)
	})

	for _, p := range r.store.Lost(f.record.Keys, day) {
		if p.Extent.Overlaps(lost) {
			hole.Parts, hole.Cause = append(hole.Parts, p.ID), p.Cause
		}
	}
	for i, node := range search.Holders {
		answer := Answer{node, Absent}
		if search.Damaged[i].On(day).Overlaps(lost) {
			answer.Verdict = Damaged
		}
		hole.Answers = append(hole.Answers, answer)
	}
	return hole
}
