package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// release deletes this node's copy of the open days of shards that it has left, once three proven members
// hold all of it at one epoch, and have read it back (rule 11). Closed days go only on the keepers' word, in package keep (rule H7).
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
	var redundant []*finding
	for _, f := range r.inquire(ctx, records) {
		owed := r.owed(f)
		if f.stray(owed) {
			changes = append(changes, wire.Change{Kind: wire.Stray, Shard: f.record.Ref()})
		}
		if f.redundant(owed) && !r.staysForZone(f) {
			redundant = append(redundant, f)
		}
	}
	for _, d := range r.readBack(ctx, redundant...) {
		f := d.finding
		released, err := r.releaseAt(ctx, d)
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

// departure is a finding whose members have read back all that this node is to give up.
type departure struct {
	*finding
	writes extent.ByDay
	// asked is the uptime of the question that they answered so.
	asked time.Duration
}

// readBack returns the departures that some findings of one inquiry allow. It has the members of the others read their copies.
func (r *Repairer) readBack(ctx context.Context, findings ...*finding) (departures []departure) {
	if len(findings) == 0 {
		return nil
	}
	open, asked, surplus := findings[0].pastDays.Open, r.rt.Uptime(), make([]keep.Surplus, len(findings))
	for i, f := range findings {
		writes := r.store.Custody(f.record.Keys, open, extent.MaxDay).Apply(func(day extent.Day, e extent.Extent) extent.Extent {
			return e.Intersect(f.confirmed(day))
		})
		surplus[i] = keep.Surplus{Keys: f.record.Keys, Version: f.record.Epoch, Writes: writes, Owners: f.proven()}
	}
	for i, intact := range r.cfg.Keeper.ReadBack(ctx, open, surplus...) {
		if len(surplus[i].Writes.Subtract(intact)) == 0 {
			departures = append(departures, departure{findings[i], intact, asked})
		}
	}
	return departures
}

// stands reports whether the members have said in the last few seconds that they have a departure's writes. It asks again if need be.
func (r *Repairer) stands(ctx context.Context, d departure) bool {
	if r.rt.Uptime()-d.asked <= keep.ConfirmedFor {
		return true
	}
	again := r.readBack(ctx, d.finding)
	return len(again) > 0 && r.rt.Uptime()-again[0].asked <= keep.ConfirmedFor
}

// errOutdated ends a release whose finding no longer holds.
var errOutdated = errors.New("the records have changed")

// releaseAt deletes what the members have confirmed, and forgets the shard's writes, unless the records change first.
func (r *Repairer) releaseAt(ctx context.Context, d departure) (released bool, err error) {
	f := d.finding
	shelves := r.view.MyShelves().Overlapping(f.record.Keys)
	permit := func(step func() error) error {
		if !r.stands(ctx, d) {
			return errOutdated
		}
		return r.deleteAt(ctx, f, shelves, step)
	}
	if cells := r.releasable(f, d.writes); len(cells) == 0 {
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

// releasable returns the writes to forget, and as Held those whose rows may go: what the members have read back of the open days.
// Of the closed days it has only knowledge: the writes of which this node has no copy, outside the shelves that involve it.
func (r *Repairer) releasable(f *finding, intact extent.ByDay) (cells []store.Cell) {
	shelved := r.view.MyShelves().Overlapping(f.record.Keys).Keys()
	others := extent.Ranges{f.record.Keys}.Subtract(shelved)
	custody := r.store.Custody(f.record.Keys, extent.MinDay, f.pastDays.Open-1)
	for _, c := range f.own.cells {
		if c.Held = intact.On(c.Day); f.pastDays.Closed(c.Day) {
			c.Known.Extent, c.Held = c.Known.Extent.ClipTo(others).Subtract(custody.On(c.Day)), extent.Extent{}
		}
		if !c.Known.Extent.IsEmpty() {
			cells = append(cells, c)
		}
	}
	return cells
}
