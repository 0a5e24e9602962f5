package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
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
	findings := r.inquire(asking, r.view.Mine())
	cancel()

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
			r.judge(&report.Shards[i], f, due[i])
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

// due returns what this node should hold and did not: every write that may be
// saved, and every other that some holder has and that is not in flight.
func (f *finding) due(purgeLine extent.Day) []extent.DayExtent {
	inFlight, voters := f.inFlight(), f.voters()
	var due []extent.DayExtent
	for _, day := range f.days(purgeLine) {
		own := store.CellOn(f.own.cells, day)
		required := own.Known.Extent
		if len(voters) == quorum.Replicas {
			required = quorum.Required(required, store.CellOn(voters[1].cells, day).Known.Extent, store.CellOn(voters[2].cells, day).Known.Extent)
		}
		elsewhere := f.heldElsewhere(day).Once
		missing := required.Subtract(f.record.Accepted(day)).Union(elsewhere.WithoutIDs(inFlight)).Subtract(own.Held)
		if !missing.IsEmpty() {
			due = append(due, extent.DayExtent{Day: day, Extent: missing})
		}
	}
	return due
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

// judge completes a member's status from what it still lacks.
func (r *Repairer) judge(status *ShardStatus, f *finding, due []extent.DayExtent) {
	for _, w := range due {
		if w.Extent.IsEmpty() || w.Day < r.view.PurgeLine() {
			continue
		}
		copies := f.heldElsewhere(w.Day)
		status.Wants += len(w.Extent.Keys())
		status.OneCopy += len(w.Extent.Intersect(copies.Once).Subtract(copies.Twice).Keys())
		status.NoCopy += len(w.Extent.Subtract(copies.Once).Subtract(f.unsaved(w.Day)).Keys())
		if hole := w.Extent.Intersect(f.unheld(w.Day)).Subtract(f.unsaved(w.Day)).WithoutIDs(f.undecided()); !hole.IsEmpty() {
			status.Holes = append(status.Holes, r.describe(f, w.Day, hole))
		}
	}
	if status.Reason == "" && status.Wants > 0 {
		status.Reason = fmt.Sprintf("%s lacks writes on %d key ranges", f.own.node, status.Wants)
	}
	status.Converged = status.Reason == ""
	if len(f.record.Doubts) > 0 {
		status.Uninformed = f.uninformed(due)
	}
}

func (r *Repairer) describe(f *finding, day extent.Day, lost extent.Extent) Hole {
	hole := Hole{Day: day, Extent: lost, Cause: "no holder has a copy: the nodes that committed these writes have lost their disks or logs"}
	hole.MinTime, hole.MaxTime = store.CellOn(f.own.cells, day).Known.Bounds(lost, day)
	for _, keys := range lost.Keys() {
		hole.Tenants = append(hole.Tenants, r.store.Tenants(keys)...)
	}
	slices.Sort(hole.Tenants)
	hole.Tenants = slices.DeleteFunc(slices.Compact(hole.Tenants), func(tenant string) bool {
		return r.store.LostWithout(tenant, day, day).On(day).Contains(lost)
	})

	verdict := Absent
	for _, p := range r.store.Lost(f.record.Keys, day) {
		if p.Extent.Overlaps(lost) {
			hole.Parts, hole.Cause, verdict = append(hole.Parts, p.ID), p.Cause, Damaged
		}
	}
	hole.Answers = append(hole.Answers, Answer{f.own.node, verdict})
	for _, h := range f.others {
		hole.Answers = append(hole.Answers, Answer{h.node, verdictOf(h, day, lost)})
	}
	return hole
}

func verdictOf(h *holding, day extent.Day, lost extent.Extent) Verdict {
	if slices.ContainsFunc(h.damage, func(d extent.DayExtent) bool { return d.Day == day && d.Extent.Overlaps(lost) }) {
		return Damaged
	}
	return Absent
}

// damageIn returns what the node lacks of cells because its own parts went bad.
func (r *Repairer) damageIn(keys extent.Range, cells []store.Cell) []extent.DayExtent {
	var damage []extent.DayExtent
	for _, c := range cells {
		if !lacking(c) {
			continue
		}
		for _, p := range r.store.Lost(keys, c.Day) {
			damage = append(damage, extent.DayExtent{Day: c.Day, Extent: p.Extent})
		}
	}
	return damage
}
