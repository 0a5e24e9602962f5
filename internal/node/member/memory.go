package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// memo is what a node keeps on its disk for its next start.
type memo struct {
	wire.Testimony
	// All but Controls and Capacity are of the DiskState.
	Refilling extent.Ranges `cbor:",omitempty"`
	Controls  *controlAddrs `cbor:",omitempty"`
	Unlisted  bool          `cbor:",omitempty"`
	Unchecked bool          `cbor:",omitempty"`
	OwesScrub bool          `cbor:",omitempty"`
	Capacity  pace.Capacity `cbor:",omitzero"`
}

func (s *Session) memo(testimony wire.Testimony) memo {
	testimony.Tenure, testimony.EraFrom = *s.tenure.Load(), 0 // that follows from the records
	d := s.Disk()
	return memo{
		Testimony: testimony, Unlisted: d.Check == Unlisted, Unchecked: d.Loss == MayBeOld, OwesScrub: d.OwesScrub,
		Refilling: d.Refilling, Controls: s.controls.Load(), Capacity: s.Budget.Capacity(),
	}
}

func (m memo) diskState() DiskState {
	d := DiskState{OwesScrub: m.OwesScrub}
	if m.Unlisted {
		d.Check = Unlisted
	}
	if len(m.Refilling) > 0 {
		d.Loss, d.Refilling = LostRows, m.Refilling
		if m.Unchecked {
			d.Loss, d.Unchecked = MayBeOld, &Unchecked{} // what it knows by now may be inherited
		}
	}
	return d
}

// recall reads what an earlier start stored. It is evidence for rebuilding
// control, and never a source of records or proof (rule 2).
func (s *Session) recall(meta []byte) {
	if len(meta) == 0 {
		return
	}
	var stored memo
	if err := cbor.Unmarshal(meta, &stored); err != nil {
		s.Log.Warn("ignoring the stored shard records", "error", err)
		return
	}
	s.remembered = stored.Testimony
	s.changeDisk(func(d *DiskState) bool {
		*d = stored.diskState()
		return false
	})
	s.recallControls(stored.Controls)
	s.Budget.Recall(stored.Capacity)
	s.capacity = stored.Capacity
	// An earlier release stored its purge line under this name, and no calendar.
	var released struct{ Horizon extent.Day }
	if cbor.Unmarshal(meta, &released) == nil && released.Horizon > 0 {
		s.remembered.Calendar = calendar.At(released.Horizon)
	}
}

// noteCapacity has the memo stored again if the disk's capacity has changed. On a noisy disk it often does, so that waits for capacityGap.
func (s *Session) noteCapacity() {
	const capacityGap = 10 * time.Minute
	c, now := s.Budget.Capacity(), s.rt.Uptime()
	if !c.IsLike(s.capacity) && (s.capacityAt == 0 || now-s.capacityAt >= capacityGap) {
		s.capacity, s.capacityAt = c, now
		s.changeDisk(func(*DiskState) bool { return true })
	}
}

// testimony returns what this node knows of control's state: until it has registered, what its disk does.
func (s *Session) testimony() *wire.Testimony {
	if s.View.sealed().Start == 0 {
		t := s.remembered
		t.Node, t.Start, t.Cluster = s.Self.ID, 0, s.View.endpoint.Cluster()
		t.Build, t.ClusterVersion = s.View.endpoint.Build, s.View.ClusterVersion()
		t.Commits = 0 // the count on a disk is as old as the disk
		t.EraFrom = wire.EraFrom(t.Tenure, t.Records)
		seal := s.Store.Boot().Seal
		t.Sealed = seal != nil && !s.Store.Boot().Adrift && seal.Policies <= t.TenantsVersion && slices.Equal(seal.Shards, t.Shards())
		return &t
	}
	t := &wire.Testimony{Identity: s.identity(), Disk: s.disk, Home: s.Home, Calendar: s.View.Clock.Calendar()}
	t.Records, t.Hints = s.View.recordsAndHints()
	t.Commits, t.Orders = s.Store.Commits(), s.View.Orders()
	t.Open, t.Nodes = s.View.PastDays().Open, s.View.Roster()
	for _, r := range t.Records {
		t.Seen = max(t.Seen, r.Epoch)
	}
	return t
}

// recordsAndHints returns the records and the hints that involve the node, as of one moment.
func (v *View) recordsAndHints() (records []*quorum.Record, hints []quorum.Ref) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, r := range v.mine {
		if r.IsHint() {
			hints = append(hints, r.Ref())
		} else {
			records = append(records, r)
		}
	}
	return records, hints
}

// testify returns the testimony for a rebuild, and binds the node to it.
func (s *Session) testify() *wire.Testimony {
	v := s.View
	v.mu.Lock()
	if v.Active() {
		v.testified++
	}
	v.mu.Unlock()
	t := s.testimony()
	if t.Start > 0 {
		t.Admitted, t.Suspension = v.admittedBy(), v.Suspension()
		t.Shelves, t.Seen = wire.Shelves(v.MyShelves()), max(t.Seen, v.newestShelf())
	}
	return t
}

// admittedBy returns the ID of the first tenure that this start followed.
func (v *View) admittedBy() uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.admitted
}

// testimonies returns a function to call once control has answered a heartbeat that
// is sent after this. The rebuilds to which the node has testified so far are then over.
func (v *View) testimonies() (answered func()) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	testified := v.testified
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.answered = testified
	}
}

// Bound reports whether the node has testified to a rebuild that it does not know to be over.
// Until it does, it adopts no record that involves it, and so may refuse writes and queries.
func (v *View) Bound() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.answered < v.testified
}

// forgetful reports whether any of the node's seats has rule 9's mark.
func (v *View) forgetful() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.ContainsFunc(v.mine, func(r *quorum.Record) bool {
		seat := r.Member(v.Self())
		return seat != nil && seat.Forgetful
	})
}

// remember keeps the node's records on its disk, and their names in its seal.
func (s *Session) remember(ctx context.Context) {
	v := s.View
	var sealed []quorum.Ref
	for v.changed.Until(ctx, s.rt, func() bool { return v.stored.Load() < v.revision.Load() }) == nil {
		revision, era := v.revision.Load(), v.followedEra()
		if era != s.tenure.Load().Era { // it is only hearsay, which is not stored
			era = s.eraStored.Load()
		}
		testimony := s.testimony()
		meta, err := cbor.Marshal(s.memo(*testimony))
		if err == nil { // acks wait for this too, so no row is saved in a place that has no identity
			err = s.persevere(ctx, "label the disk and the bucket", func() error { return s.takeOwnership(ctx) })
		}
		if err == nil {
			err = s.persevere(ctx, "store the shard records", func() error { return s.storeMemo(ctx, meta, testimony.Calendar.Notice) })
		}
		if shards := testimony.Shards(); err == nil && !slices.Equal(shards, sealed) {
			sealed, err = shards, s.persevere(ctx, "update the seal", func() error { return s.Store.SealShards(shards) })
		}
		if err != nil {
			return // the node is stopping
		}
		version := uint64(testimony.Orders.Version)
		if orders, stored := s.ordersStored.Swap(version), s.eraStored.Swap(era); orders != version || stored != era {
			v.changed.Notify() // so that the next heartbeat says so at once
		}
		s.noteVersionStored(testimony.ClusterVersion)
		v.stored.Store(revision)
		v.storedChanged.Notify()
	}
}

// storeMemo stores an encoded memo, and has the next heartbeat report the notice in it.
func (s *Session) storeMemo(ctx context.Context, meta []byte, notice calendar.Notice) error {
	err := s.Store.SetMeta(ctx, meta)
	if disk.Full(err) {
		notice = s.View.Clock.Calendar().Notice // memory must do, or full disks would keep off the purge that frees them
	} else if err != nil {
		return err
	}
	if old := s.noticed.Swap(&notice); old != nil && *old != notice {
		s.View.changed.Notify()
	}
	return err
}

// updateSeal keeps the proofs and the count in the seal current. It may lag: a missing proof
// costs a catch-up, and one that has lapsed names a stay that no record has.
func (s *Session) updateSeal(ctx context.Context) {
	var written quorum.Seal
	for ctx.Err() == nil {
		changed := s.View.Changed()
		seal := s.View.sealed()
		var err error
		if !slices.Equal(seal.Proofs, written.Proofs) {
			err = s.Store.SetProofs(seal.Proofs)
		}
		if seal.Generation != written.Generation {
			err = errors.Join(err, s.Store.SealStart(seal.Generation, seal.Start))
		}
		if written = seal; err != nil {
			s.Log.Warn("could not update the seal", "error", err)
		}
		s.rt.Wait(ctx, changed, sched.Forever)
	}
}
