package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// release deletes this node's copy of the open days of shards that it has left, once three proven members
// hold all of it at one epoch (rule 11). Closed days go only on the keepers' word, in package keep (rule H7).
func (r *Repairer) release(ctx context.Context) error {
	records := r.left()
	if len(records) == 0 {
		return nil
	}
	// Writes of the node's last epoch as a member may still be on their way to its disk.
	if err := r.store.Sync(ctx); err != nil {
		return err
	}
	var changes []wire.Change
	for _, f := range r.inquire(ctx, records) {
		owed := r.owed(f)
		if f.stray(owed) {
			changes = append(changes, wire.Change{Kind: wire.Stray, Shard: f.record.Ref()})
		}
		if !f.redundant(owed) || r.staysForZone(f) {
			continue
		}
		released, err := r.releaseAt(ctx, f)
		if err != nil {
			return err
		}
		// Queries find closed rows that have yet to be handed over only while the record names this node.
		// Nor does anything else show that rows which it has lost were of this shard.
		if released && f.record.Involves(r.view.Self()) && len(r.cfg.Keeper.Unshelved(f.pastDays, f.record.Keys)) == 0 && !r.cfg.Refilling() {
			changes = append(changes, wire.Change{Kind: wire.Released, Shard: f.record.Ref()})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return r.cfg.Propose(ctx, changes)
}

// left returns the shards in which this node has no seat and none is kept for it, but
// of which it is a former holder, or has something from an old disk or an abandoned move.
func (r *Repairer) left() []*quorum.Record {
	self := r.view.Self()
	open := r.view.PastDays().Open
	stored := r.closedDays(r.view.PurgeLine(), open).keys.Subtract(r.view.MyShelves().Keys())
	for _, c := range r.store.Days(extent.All, max(r.view.PurgeLine(), open), extent.MaxDay) {
		stored = stored.Union(c.Known.Extent.Keys())
	}
	var own []extent.Range
	for _, rec := range r.view.Mine() {
		own = append(own, rec.Keys)
	}
	var left []*quorum.Record
	table := r.view.Table()
	for _, keys := range stored.Union(extent.RangesOf(own...)) {
		for _, rec := range table.Overlapping(keys) {
			if (slices.Contains(rec.Former, self) || stored.Overlaps(rec.Keys)) &&
				rec.Member(self) == nil && rec.Move == nil && !rec.Awaits(self) && !rec.IsHint() {
				left = append(left, rec)
			}
		}
	}
	return slices.Compact(left)
}

// owed returns the writes of the open days that this node may not give up unless the members have them: those that it
// holds, and those of which it may have a copy that it cannot read, unless their loss has been accepted.
func (r *Repairer) owed(f *finding) extent.ByDay {
	from := max(r.view.PurgeLine(), f.pastDays.Open)
	owed := f.record.Unaccepted(r.store.Custody(f.record.Keys, from, extent.MaxDay))
	return extent.UnionByDay(owed, r.store.Held(f.record.Keys, from, extent.MaxDay))
}

// stray reports whether this node, which the record does not name, has rows that no holder
// has. They came on an old disk, or in a block that was fetched for a neighbouring shard.
func (f *finding) stray(owed extent.ByDay) bool {
	return len(f.silent) == 0 && !f.record.Involves(f.own.node) && slices.ContainsFunc(owed, func(d extent.DayExtent) bool {
		return !f.heldElsewhere(d.Day).Once.Contains(d.Extent)
	})
}

// redundant reports whether three proven members each hold all that this node owes.
func (f *finding) redundant(owed extent.ByDay) bool {
	return len(f.voters()) == quorum.Replicas && !slices.ContainsFunc(owed, func(d extent.DayExtent) bool {
		return !f.confirmed(d.Day).Contains(d.Extent)
	})
}

// confirmed returns the writes of an open day that every proven member holds.
func (f *finding) confirmed(day extent.Day) (held extent.Extent) {
	for i, h := range f.voters() {
		if i == 0 {
			held = store.CellOn(h.cells, day).Held
		}
		held = held.Intersect(store.CellOn(h.cells, day).Held)
	}
	return held
}

// staysForZone reports whether this node has rows of open days that would be in fewer zones without it.
func (r *Repairer) staysForZone(f *finding) bool {
	return r.view.StaysForZone(f.record.Voters()...) && len(r.store.Held(f.record.Keys, f.pastDays.Open, extent.MaxDay)) > 0
}

// errOutdated ends a release whose finding no longer holds.
var errOutdated = errors.New("the records have changed")

// releaseAt deletes what the members have confirmed, and forgets the shard's writes, unless the records change first.
func (r *Repairer) releaseAt(ctx context.Context, f *finding) (released bool, err error) {
	shelves := r.view.MyShelves().Overlapping(f.record.Keys)
	permit := func(step func() error) error { return r.deleteAt(ctx, f, shelves, step) }
	if cells := r.releasable(f); len(cells) == 0 {
		err = permit(func() error { return nil })
	} else {
		r.cfg.Log.Info("releasing a former copy", "keys", f.record.Keys)
		err = r.store.Release(ctx, f.record.Keys, cells, permit)
	}
	if errors.Is(err, errOutdated) {
		return false, nil
	}
	return err == nil, err
}

// deleteAt runs a step of a release, unless the epoch has passed, a day has closed or the node's shelves have changed. A move that begins
// later sees r.releasing, and inherits only after the step. Every move to this node waits so, as do all who ask about its shelves.
func (r *Repairer) deleteAt(ctx context.Context, f *finding, shelves quorum.Shelves, step func() error) error {
	r.mu.Lock()
	r.releasing = true
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.releasing = false
	}()
	rec := f.record
	return r.cfg.Keeper.Delete(ctx, func(pastDays quorum.PastDays) error {
		if r.view.Table().At(rec.Keys.First) != rec || pastDays.Open != f.pastDays.Open || !slices.Equal(shelves, r.view.MyShelves().Overlapping(rec.Keys)) {
			return errOutdated
		}
		return step()
	})
}

// releasable returns the writes to forget, and as Held those whose rows may go: what the members have confirmed of the open days.
// Of the closed days it has only knowledge: the writes of which this node has no copy, outside the shelves that involve it.
func (r *Repairer) releasable(f *finding) (cells []store.Cell) {
	shelved := r.view.MyShelves().Overlapping(f.record.Keys).Keys()
	others := extent.Ranges{f.record.Keys}.Subtract(shelved)
	custody := r.store.Custody(f.record.Keys, extent.MinDay, f.pastDays.Open-1)
	for _, c := range f.own.cells {
		if c.Held = f.confirmed(c.Day); f.pastDays.Closed(c.Day) {
			c.Known.Extent, c.Held = c.Known.Extent.ClipTo(others).Subtract(custody.On(c.Day)), extent.Extent{}
		}
		if !c.Known.Extent.IsEmpty() {
			cells = append(cells, c)
		}
	}
	return cells
}
