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

// checkTimeout is how long Check waits for the other holders of its shards.
const checkTimeout = 2 * time.Second

// Check asks the holders of this node's shards, and reports how the node stands and how many copies their rows have.
// It starts no repair, so that looking at a cluster never helps it to heal.
func (r *Repairer) Check(ctx context.Context, t *Terms) Report {
	asking, cancel := r.rt.WithTimeout(ctx, checkTimeout)
	defer cancel()
	records := slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool { return !t.Keys.Overlaps(rec.Keys) })
	report := Report{Shards: make([]ShardStatus, len(records)), Kept: r.cfg.Keeper.Backlog()}
	open, purgeLine := r.view.PastDays().Open, r.view.PurgeLine()
	inOrder := r.inOrder(t)
	r.shortages.review(t)
	var seats []*ShardStatus
	var seated []*quorum.Record
	for i, rec := range records {
		report.Shards[i] = ShardStatus{Record: rec, Bytes: r.store.SizeOn(rec.Keys, open, extent.MaxDay)}
		status := &report.Shards[i]
		switch last, short := r.shortages.standing(t, rec, r.view.PastDays().Shelves, r.rt.Uptime()); {
		case inOrder[rec.Ref()]:
			status.Proven, status.Converged, status.Copies = true, true, Shared
			if hasGuest(rec) {
				status.Copies = Followed
			}
		case short && !r.followed(t, rec):
			*status = last
		case rec.Member(r.view.Self()) != nil:
			seats, seated = append(seats, status), append(seated, rec)
		}
	}

	findings := r.inquireOf(asking, seated, t.absent, func(rec *quorum.Record) purpose {
		if t.leavesPastToOthers(rec, r.view.Self()) {
			return openInquiry
		}
		return inquiry
	})
	due := make([]extent.ByDay, len(findings))
	for i, f := range findings {
		seats[i].Proven, seats[i].Reason = f.own.proven, f.obstacle()
		seats[i].Changing = r.outdated(f)
		due[i] = f.due(purgeLine)
	}
	r.awaitArrival(ctx, t, findings, due)
	for i, past := range r.countPast(ctx, t, findings) {
		sched.Yield(r.rt)
		r.judge(ctx, t, seats[i], past, due[i])
		r.shortages.note(t, *seats[i], past.pastDays.Shelves, past.stuck(), !r.sound(&Terms{Zones: t.Zones, Machines: t.Machines}, past.record.Voters()), r.rt.Uptime())
	}
	r.checkFollowed(ctx, t, report.Shards)
	report.BytesIn = r.cfg.Fetcher.BytesIn() // last, so that it counts what has come meanwhile
	return report
}

// outdated reports whether the records have changed since the holders were asked, so that some may not have answered.
func (r *Repairer) outdated(f *finding) bool {
	_, err := r.view.Table().Match(f.record.Ref())
	return err != nil || r.view.PastDays().Open != f.pastDays.Open
}

// obstacle says what keeps the answers from showing convergence, whatever the node holds.
func (f *finding) obstacle() string {
	if move := f.record.Move; move != nil {
		return fmt.Sprintf("moving from %s to %s", move.Leaving, move.Joining)
	}
	proven := f.proven()
	for _, n := range f.record.Voters() {
		if slices.Contains(f.silent, n) {
			return fmt.Sprintf("%s does not answer", n)
		}
		if !slices.Contains(proven, n) {
			return fmt.Sprintf("%s has yet to check its data with its partners", n)
		}
	}
	return ""
}

// proven returns the names of the voters.
func (f *finding) proven() (nodes []quorum.NodeID) {
	for _, h := range f.voters() {
		nodes = append(nodes, h.node)
	}
	return nodes
}

// maybeSaved returns the writes of a day that may have been saved.
func (f *finding) maybeSaved(day extent.Day) extent.Extent {
	var buf [quorum.Replicas]extent.Extent
	known := append(buf[:0], store.CellOn(f.own.cells, day).Known.Extent)
	for _, h := range f.others {
		if h.proven && f.record.Counts(h.node) {
			known = append(known, store.CellOn(h.cells, day).Known.Extent)
		}
	}
	if !f.own.proven || !f.record.Counts(f.own.node) {
		return extent.UnionAll(known...)
	}
	return quorum.Required(known...)
}

// required is maybeSaved for an open day, less the writes that have been given up for lost and have not turned up since.
func (f *finding) required(day extent.Day) extent.Extent {
	accepted := f.record.Accepted(day)
	return f.maybeSaved(day).Subtract(accepted.Subtract(f.copies(day, accepted).Once))
}

// due returns what this node should hold of the open days and did not: every write
// that may be saved, and every other that some holder has and that is not in flight.
func (f *finding) due(purgeLine extent.Day) extent.ByDay {
	var due extent.ByDay
	for _, day := range f.days(max(purgeLine, f.pastDays.Open)) {
		elsewhere := f.heldElsewhere(day).Once
		due = due.With(day, f.required(day).Union(f.inFlight.outside(elsewhere)).Subtract(store.CellOn(f.own.cells, day).Held))
	}
	return due
}

// judge completes a member's status from what it still lacks, and from the count of the closed days.
func (r *Repairer) judge(ctx context.Context, t *Terms, status *ShardStatus, past *pastTally, due extent.ByDay) {
	f, purgeLine := past.finding, r.view.PurgeLine()
	due = due.Since(purgeLine)
	suspected := past.unheld.Since(purgeLine)
	for _, w := range due {
		copies := f.copies(w.Day, w.Extent)
		missing := w.Extent.Subtract(copies.Once).Subtract(f.unsaved(w.Day))
		status.Wants += len(w.Extent.Keys())
		status.OneCopy += len(copies.Once.Subtract(copies.Twice).Keys())
		status.NoCopy += len(missing.Keys())
		if len(f.silent) == 0 {
			suspected = suspected.With(w.Day, missing)
		}
	}
	status.Holes, status.Unsettled = r.holes(ctx, f, suspected)
	status.Unsettled = status.Unsettled || past.unheard || status.NoCopy > 0 && len(f.silent) > 0
	status.Past, status.Owed, status.Unmet = past.Past, extent.UnionByDay(past.owed...), extent.UnionByDay(past.unmet...)
	exposed := r.countOpen(t, status, past, due)

	// A node that was moved to its seat may take its time over rows that are safe without it.
	moved := f.record.Member(f.own.node).Since != 0 && len(f.record.Former) > 0 && len(f.silent) == 0 && !r.returned(f.record)
	settling := moved || !r.returned(f.record) && !r.cfg.Refilling() && r.justChanged(f.record)
	switch {
	case status.Reason != "":
	case status.Wants > 0 && (!moved || exposed):
		status.Reason = fmt.Sprintf("%s lacks writes", f.own.node)
		status.Changing = status.Changing || settling
	case past.Unlearnt:
		status.Reason = fmt.Sprintf("%s has yet to learn of rows of past days", f.own.node)
	}
	status.Converged = status.Reason == ""
	if settling && (past.Short && !past.stuck() || past.Unlearnt) {
		status.Changing = true // the keepers are fetching the late rows of the change
	}
	r.listExposed(t, status, past)
	if len(f.record.Doubts) > 0 {
		status.Uninformed = r.uninformed(ctx, f, due)
	}
}

// countOpen counts the copies of the open days' saved rows, and gives the verdict on all days.
// It reports whether any of the open ones are short of a copy.
func (r *Repairer) countOpen(t *Terms, status *ShardStatus, past *pastTally, due extent.ByDay) (exposed bool) {
	f := past.finding
	followed := r.followed(t, f.record)
	logged := r.store.Unflushed(f.record.Keys, extent.MaxDay)
	var total, onTwo, onOne float64
	for _, day := range f.days(max(r.view.PurgeLine(), f.pastDays.Open)) {
		required := f.required(day)
		status.Unrecovered = status.Unrecovered || !required.Contains(f.record.Accepted(day))
		total += required.Subtract(logged.On(day)).Weight()
		writes := required
		if past.shared || followed {
			writes = required.Intersect(due.On(day))
		}
		if writes.IsEmpty() {
			continue
		}
		shares := []share{{f.own.node, writes.Subtract(due.On(day))}}
		for _, h := range f.others {
			shares = append(shares, share{h.node, store.CellOn(h.cells, day).Held})
		}
		copies, safe := r.count(t, writes, shares)
		if !safe.Contains(writes) {
			exposed, past.exposed = true, append(past.exposed, extent.DayExtent{Day: day, Extent: writes.Subtract(safe)})
		}
		if t.Itemize {
			short := writes.Subtract(safe).Subtract(f.unsaved(day))
			owed, unmet := r.ownershipOfOpen(t, f.record).owed(t, short, copies, shares)
			status.Owed, status.Unmet = status.Owed.With(day, owed), status.Unmet.With(day, unmet)
		}
		twice, once := copies.Twice.Subtract(copies.Thrice), copies.Once.Subtract(copies.Twice)
		if onTwo, onOne = onTwo+twice.Weight(), onOne+once.Weight(); !past.shared && !followed {
			status.OpenOnTwo, status.OpenOnOne = status.OpenOnTwo+r.sizeOf(day, twice), status.OpenOnOne+r.sizeOf(day, once)
		}
	}
	if total = max(total, onTwo+onOne); total > 0 {
		status.OnTwo, status.OnOne = onTwo/total, onOne/total
	}
	if status.Changing { // a holder at another epoch has not answered, and most likely has its copy
		status.OnTwo, status.OnOne = status.OnTwo+status.OnOne, 0
		status.OpenOnTwo, status.OpenOnOne = status.OpenOnTwo+status.OpenOnOne, 0
	}
	switch {
	case len(f.voters()) < 2, past.skipped && !slices.ContainsFunc(f.proven(), func(n quorum.NodeID) bool { return knowsAll(f.record, n) }):
		status.Copies = Uncounted
	case exposed || past.Short:
		status.Copies = Short
	case followed:
		status.Copies = Followed
	case past.shared, past.skipped:
		status.Copies = Shared
	default:
		status.Copies = Safe
	}
	return exposed
}

// sizeOf returns the bytes that this node holds of some writes. Any writes count for at least one.
func (r *Repairer) sizeOf(day extent.Day, writes extent.Extent) int64 {
	if writes.IsEmpty() {
		return 0
	}
	return max(r.store.SizeOf(day, writes), 1)
}

// returned reports whether this node has got its seat back from a stand-in, which has yet to release its copy.
func (r *Repairer) returned(rec *quorum.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reclaimed.Overlaps(rec.Keys)
}

// noteStandIns keeps reclaimed up to date with this node's records. The caller holds r.mu.
func (r *Repairer) noteStandIns(mine quorum.Table) {
	var keys []extent.Range
	for _, rec := range mine {
		if rec.Awaits(r.view.Self()) || (len(rec.Former) > 0 && r.reclaimed.Overlaps(rec.Keys)) {
			keys = append(keys, rec.Keys)
		}
	}
	r.reclaimed = extent.RangesOf(keys...)
}
