package member

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Admit runs commit, which must not block, if this node's commits count at
// exactly rec's epoch. No newer epoch is adopted until commit returns, so a
// catch-up at a newer epoch finds the write in the log's order (rule 5).
func (v *View) Admit(rec *quorum.Record, commit func()) error {
	return v.gate(rec, (*quorum.Standing).MayCommit, commit)
}

// AdmitFollowed is Admit for a write that was sent to this node as a follower of rec. Its commit counts for nothing,
// so any later epoch will do in which the node is still to have the shard's rows.
func (v *View) AdmitFollowed(rec *quorum.Record, commit func()) error {
	v.Adopt(rec)
	if current := v.Table().At(rec.Keys.First); current != nil && current.Keys == rec.Keys && current.Era == rec.Era && !current.IsHint() {
		rec = current
	}
	return v.gate(rec, func(s *quorum.Standing, r *quorum.Record) bool { return r.MayFollow(v.self) || s.MayCommit(r) }, commit)
}

// Vouch runs read, which must not block, if this node is a proven member that
// counts at exactly rec's epoch. It adopts rec if that is newer, and otherwise
// fails with a *quorum.StaleError or quorum.ErrUnproven.
func (v *View) Vouch(rec *quorum.Record, read func()) error {
	return v.gate(rec, (*quorum.Standing).MayVouch, read)
}

func (v *View) gate(rec *quorum.Record, may func(*quorum.Standing, *quorum.Record) bool, f func()) error {
	if rec == nil {
		return quorum.ErrUnproven
	}
	v.Adopt(rec)
	v.mu.RLock()
	defer v.mu.RUnlock()
	current, err := v.table.Match(rec.Ref())
	if err != nil {
		return err
	}
	// Two controls may give the same epoch to records with other members (rule 16).
	if !v.Active() || current.Era != rec.Era || !may(v.standing, current) {
		return quorum.ErrUnproven
	}
	f()
	return nil
}

// Proven reports whether this node is a proven member of rec.
func (v *View) Proven(rec *quorum.Record) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.Active() && v.standing.Proven(rec)
}

// rebuiltUnprovenLocked reports whether r is the first news of a rebuild, and finds this start unproven. The control that
// checked its disk may have been an old copy, so the node counts its rows before it is ready again (rule 15).
func (v *View) rebuiltUnprovenLocked(r *quorum.Record) bool {
	seat := r.Member(v.self)
	if r.IsHint() || seat == nil || !seat.Rebuilt() || v.standing.Proven(r) {
		return false
	}
	return slices.ContainsFunc(v.mine.Overlapping(r.Keys), func(old *quorum.Record) bool {
		return old.Member(v.self) != nil && old.Epoch <= quorum.RebuiltAt(seat.Fence)
	})
}

// Awaited returns the members of rec whose known this node still has to merge.
func (v *View) Awaited(rec *quorum.Record) []quorum.NodeID {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.standing.Awaited(rec)
}

// Merged notes that peer's known, as of rec's epoch, is durably part of this
// node's (rules 3 and 6). It has no effect if the epoch has passed.
func (v *View) Merged(rec *quorum.Record, peer quorum.NodeID, peerProven bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if current, err := v.table.Match(rec.Ref()); err == nil {
		v.standing.Merged(current, peer, peerProven)
		// With only forgotten members left to hear from, an Excuse has become due, and so may a mark.
		if v.standing.Settle(v.mine) || v.standing.AwaitsOnlyForgotten(current) || v.standing.Unsure(current) {
			v.changed.Notify()
		}
	}
}

// begin gives a registered start its standing (rules 1 and 2).
func (v *View) begin(r *wire.Registered) {
	v.mu.Lock()
	v.seal = quorum.Seal{Generation: r.Seal.Generation, Start: r.Seal.Start}
	v.endpoint.SetGeneration(r.Seal.Generation)
	v.standing = quorum.NewStanding(v.Self(), r.Seal.Proofs)
	v.suspendLocked(r.Update.Suspension)
	v.active.Store(true)
	v.mu.Unlock()
	v.apply(&r.Update)
}

// Suspension returns what keeps this start from proof.
func (v *View) Suspension() wire.Suspension {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.suspension
}

// suspend takes control's word on that. The records that came with it must have been applied.
func (v *View) suspend(held wire.Suspension) {
	if old := v.Suspension(); !old.Holds() && !held.Holds() {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.suspendLocked(held); v.standing.Settle(v.mine) || !held.Holds() {
		v.changed.Notify()
	}
}

func (v *View) suspendLocked(held wire.Suspension) {
	v.suspension = held
	v.standing.Suspend(len(held.Unwitnessed) > 0, held.Postponed)
}

// end stops all further commits and vouching.
func (v *View) end() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.active.Store(false)
	v.changed.Notify()
}

// Start returns control's count of this node's starts, or 0 until this one has registered.
func (v *View) Start() uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.seal.Start
}

// sealed returns what a seal of this start says now.
func (v *View) sealed() quorum.Seal {
	v.mu.RLock()
	defer v.mu.RUnlock()
	seal := v.seal
	seal.Proofs = v.standing.Proofs()
	return seal
}

// due returns the changes that this node's standing entitles it to.
func (v *View) due() []wire.Change {
	v.mu.RLock()
	defer v.mu.RUnlock()
	var changes []wire.Change
	for _, r := range v.mine {
		var kind wire.ChangeKind
		switch seat := r.Member(v.Self()); {
		case r.IsHint():
		case v.standing.MayJoin(r):
			kind = wire.FinishMove
		case seat != nil && v.standing.Proven(r) && (seat.Forgetful || seat.Excused):
			kind = wire.ClearMark
		case seat != nil && v.standing.AwaitsOnlyForgotten(r):
			kind = wire.Excuse
		case v.standing.Unsure(r):
			kind = wire.Unsure
		}
		if kind != 0 {
			changes = append(changes, wire.Change{Kind: kind, Shard: r.Ref()})
		}
	}
	return changes
}
