package store

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// sealTrimGap is the least time between two releases that write the seal afresh. That holds up every commit
// for as long as all days take, and a zone's return ends dozens of seats on each node. A seal that knows
// too much is safe: a start then knows the other releases' writes again, and releases them once more.
const sealTrimGap = time.Minute

// Release gives up a former holder's copy. Within keys, the parts lose the keys at which a cell's Held covers them,
// so that must be what the owners were seen to hold. Its Known.Extent then leaves known, except for what a file still has.
// A head that has nothing else goes without being flushed. The others are flushed first.
//
// That may take minutes, so each step that gives anything up goes through permit, which runs it or fails.
func (s *Store) Release(ctx context.Context, keys extent.Range, upTo []Cell, permit func(step func() error) error) error {
	if err := permit(func() error { return s.dropParked(keys, upTo) }); err != nil {
		return err
	}
	released := func(h *dayHead) bool {
		c := CellOn(upTo, h.day)
		return !h.pieced.Load() && c.Held.Intersect(c.Known.Extent).Clip(keys).Contains(h.extent())
	}
	if err := s.awaitReplay(ctx, keys, extent.MinDay, extent.MaxDay); err != nil {
		return err
	}
	if err := s.flushNow(ctx, func(h *dayHead) bool { return h.keys.Overlaps(keys) && !released(h) }); err != nil {
		return err
	}
	heads, done, err := s.withhold(ctx, func(h *dayHead) bool { return h.keys.Overlaps(keys) && released(h) })
	if err != nil {
		return err
	}
	defer done()
	return permit(func() error { return s.forget(keys, upTo, heads) })
}

// forget ends a Release, whose heads are withheld.
func (s *Store) forget(keys extent.Range, upTo []Cell, heads []*dayHead) error {
	tenants := map[extent.Day][]string{} // their rows stay in the log
	for _, h := range heads {
		tenants[h.day] = append(tenants[h.day], tenantsOf(h.HandlesIn(h.keys))...)
	}
	var going extent.ByDay
	for _, c := range upTo {
		going = going.With(c.Day, c.Held.Clip(keys))
	}
	s.cfg.OnGiveUp(going)
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	for _, c := range upTo {
		d, commit := s.copyOfDay(c.Day, heads...)
		if e := c.Known.Extent.Clip(keys); d.known.Extent.Overlaps(e) {
			day, staying := s.dropping(d, c.Held.Clip(keys))
			s.locked(func() { day.Tenants = s.unlisted(c.Day, tenants[c.Day]) })
			edit.Days = append(edit.Days, d.forgetting(day, e.Subtract(staying), commit))
		}
	}
	if len(edit.Days) == 0 {
		return nil
	}
	if err := s.edit(&pendingEdit{Edit: edit, first: func() { s.dropHeads(heads) }, then: func() { s.sealIsStale = true }}); err != nil {
		return err
	}
	s.trimSeal()
	s.wakeJanitor.Notify()
	return nil
}

// withhold freezes the heads for which chosen, which runs under s.mu, is true. Nothing writes them into parts until done is called.
func (s *Store) withhold(ctx context.Context, chosen func(*dayHead) bool) (heads []*dayHead, done func(), err error) {
	if err := s.flushing.Acquire(ctx); err != nil {
		return nil, nil, err
	}
	s.locked(func() {
		heads = slices.DeleteFunc(s.allHeads(), func(h *dayHead) bool { return !chosen(h) })
		for _, h := range heads {
			h.frozen, h.ending = true, endingWhole
		}
	})
	return heads, func() {
		for _, h := range heads {
			s.stopEnding(h)
		}
		s.flushing.Release()
		s.wakeFlusher.Notify()
	}, nil
}

// dropHeads takes heads away, as an edit buries their writes. The caller holds s.mu.
func (s *Store) dropHeads(heads []*dayHead) {
	for _, h := range heads {
		d := s.dayIfAny(h.day)
		d.heads, d.shrunk = slices.DeleteFunc(d.heads, func(o *dayHead) bool { return o == h }), true
	}
	s.recountHeads()
}

// trimSeal takes released writes out of the seal if that is due, and otherwise returns how soon it will be.
func (s *Store) trimSeal() (next time.Duration) {
	var due bool
	s.locked(func() {
		now := s.rt.Uptime()
		if due = s.sealIsStale && (now >= s.trimSealAfter || s.state >= closing); due {
			s.sealIsStale, s.trimSealAfter = false, now+sealTrimGap
		}
		if next = sched.Forever; s.sealIsStale {
			next = s.trimSealAfter - now
		}
	})
	if due {
		defer hold(s.sealing)()
		_ = s.sealFile.Rewrite() // the next commit tries again, and fails if this did
	}
	return next
}

// Drop deletes rows that other nodes now keep. Each part loses the keys at which writes covers it. Known
// stays as it is, since a member vouches for writes whoever has their rows. Unflushed rows stay too.
func (s *Store) Drop(_ context.Context, writes extent.ByDay) error {
	if !s.isRunning() {
		return ErrClosed
	}
	s.cfg.OnGiveUp(writes)
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	for _, w := range writes {
		d, commit := s.copyOfDay(w.Day)
		day, staying := s.dropping(d, w.Extent)
		if day.Handed = d.missing().Intersect(w.Extent); len(day.Removed)+len(day.Parts) > 0 || !day.Handed.IsEmpty() {
			// The log may still have these writes, and a start must not replay them.
			day.Tombstones = []index.Tombstone{{Extent: d.held.Subtract(staying).Union(day.Handed), Commit: commit, Files: day.Removed}}
			edit.Days = append(edit.Days, day)
		}
	}
	if len(edit.Days) == 0 {
		return nil
	}
	return s.edit(&pendingEdit{Edit: edit})
}

// copyOfDay returns a day as it is now but for some heads, and the number of the last write committed.
func (s *Store) copyOfDay(number extent.Day, without ...*dayHead) (d *day, commit uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dayIfAny(number).copied(without...), s.lastLogged()
}

// dropping returns the edit that takes from a day's parts the keys at which e covers them, and what then stays in files or heads.
func (s *Store) dropping(d *day, e extent.Extent) (index.Day, extent.Extent) {
	edit := index.Day{Day: d.number}
	var claims []lineage.Claim
	staying := []extent.Extent{d.unflushed()}
	for _, p := range d.parts {
		has := d.mayBeIn(p)
		keep := has.Subtract(e).Keys()
		entry := p.entry()
		entry.Extent = p.Extent.ClipTo(keep)
		left := entry.Extent
		if p.Quarantined { // a bad block that stays for some writes no longer answers for those of e
			entry.Damage = &index.Damage{Cause: p.damage.Cause, Whole: p.whole().ClipTo(keep).Subtract(e).Union(entry.Extent)}
			left = has.Intersect(entry.Damage.Whole)
		}
		staying = append(staying, left)
		switch {
		case left.Equal(has):
		case len(keep) == 0:
			edit.Removed = append(edit.Removed, p.file.id)
		default:
			if !entry.Extent.Equal(p.Extent) {
				entry.ID = s.newID()
				claims = append(claims, s.claim(lineage.Release, []lineage.PartID{p.ID}, lineage.Output{Part: entry.ID, Keys: keep}))
			}
			edit.Parts = append(edit.Parts, entry)
		}
	}
	edit.Claims = index.EncodeClaims(claims...)
	return edit, extent.UnionAll(staying...)
}
