package keep

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// watch notices what has changed in the records and in the store, so that only the
// shelves which a change touches are looked at. A node has hundreds, each with 90 days.
type watch struct {
	*Keeper
	// These are as they were at the last look.
	pastDays   quorum.PastDays
	seats      extent.Ranges
	days       []store.Cell
	rebuilding bool
	// stored is the keys on which days has anything.
	stored extent.Ranges

	nextLook, nextCut, nextBackstop time.Duration
}

// look brings the shelves of concern up to date, and returns the uptime at which to look again.
func (w *watch) look() time.Duration {
	now, pastDays, seats := w.rt.Uptime(), w.View.PastDays(), w.seatedKeys()
	w.mu.Lock()
	recheck := w.recheck
	w.recheck = false
	w.mu.Unlock()

	var changes storeChanges
	if now >= w.nextCut {
		w.Store.CutIdle(pastDays.Open) // keepers take late rows from parts
		w.nextCut = now + w.SyncInterval
	}
	if recheck || now >= w.nextLook || pastDays.Open != w.pastDays.Open {
		changes = w.compareStore(pastDays)
		w.nextLook = now + sched.Jitter(w.rt, w.SyncInterval)
	}
	newSeats := seats.Subtract(w.seats)
	if len(changes.any) > 0 || !slices.Equal(seats, w.seats) || !pastDays.Shelves.Same(w.pastDays.Shelves) {
		w.follow(w.ofConcern(pastDays, seats), now)
	}
	w.pastDays, w.seats = pastDays, seats

	ask := changes.lost.Union(newSeats)
	if now >= w.nextBackstop {
		ask, w.nextBackstop = extent.Ranges{extent.All}, now+sched.Jitter(w.rt, backstopIntervals*w.SyncInterval)
	}
	rebuilding := w.View.Bulk().Rebuilding
	w.mu.Lock()
	defer w.mu.Unlock()
	if rebuilding && !w.rebuilding {
		for _, s := range w.shelves {
			if s.waiting { // for late rows, which may have lost a copy
				s.askEveryone(now)
			}
		}
	}
	w.rebuilding = rebuilding
	for _, keys := range changes.any {
		for _, s := range w.overlapping(keys) {
			s.examineAt = min(s.examineAt, now)
			if s.Keeps(w.View.Self()) && !s.wanting() && changes.gained.Overlaps(s.Keys) {
				s.askEveryone(now) // which tells them
			}
		}
	}
	for _, keys := range ask {
		for _, s := range w.overlapping(keys) {
			s.askEveryone(now)
		}
	}
	return w.nextLook
}

// seatedKeys returns the keys of the shards of which this node is a member. A stand-in
// leaves closed days alone, unless there is a doubt and the others may have forgotten them.
func (k *Keeper) seatedKeys() extent.Ranges {
	var keys []extent.Range
	for _, rec := range k.View.Mine() {
		if seat := rec.Member(k.View.Self()); seat != nil && (seat.For == "" || len(rec.Doubts) > 0) {
			keys = append(keys, rec.Keys)
		}
	}
	return extent.RangesOf(keys...)
}

// storeChanges is where the closed days differ from what the last look saw.
type storeChanges struct {
	// any is where known or held differs, lost where held has shrunk, and gained where it has grown.
	any, lost, gained extent.Ranges
}

// compareStore costs little for a day that has not changed, whose extents are the very same values.
func (w *watch) compareStore(pastDays quorum.PastDays) (changes storeChanges) {
	w.mu.Lock()
	changes.any, w.dropped = w.dropped, nil
	w.mu.Unlock()
	days := w.Store.Days(extent.All, w.View.PurgeLine(), pastDays.Open-1)
	for _, now := range days {
		before := store.CellOn(w.days, now.Day)
		if now.Held.Equal(before.Held) && now.Known.Extent.Equal(before.Known.Extent) {
			continue
		}
		sched.Yield(w.rt)
		changes.lost = changes.lost.Union(before.Held.Subtract(now.Held).Keys())
		changes.gained = changes.gained.Union(now.Held.Subtract(before.Held).Keys())
		changes.any = changes.any.Union(now.Known.Extent.Subtract(before.Known.Extent).Keys())
		changes.any = changes.any.Union(before.Known.Extent.Subtract(now.Known.Extent).Keys())
	}
	changes.any = changes.any.Union(changes.lost).Union(changes.gained)
	if len(days) < len(w.days) { // days have been purged
		changes.any = changes.any.Union(w.stored)
	}
	if w.days = days; len(changes.any) > 0 {
		w.stored = nil
		for _, day := range days {
			w.stored = w.stored.Union(day.Known.Extent.Keys())
		}
	}
	return changes
}

// ofConcern returns the shelves that involve this node, and those on which it has a seat or has stored anything.
func (w *watch) ofConcern(pastDays quorum.PastDays, seats extent.Ranges) (shelves quorum.Shelves) {
	for _, keys := range seats.Union(w.stored).Union(w.View.MyShelves().Keys()) {
		shelves = append(shelves, pastDays.Shelves.Overlapping(keys)...)
	}
	return slices.Compact(shelves)
}

// backfilling reports whether this node is taking many late rows, or control has the hand-over wait for a backfill.
func (k *Keeper) backfilling(pastDays quorum.PastDays) bool {
	return k.View.Bulk().Reshaping || k.Store.Backfilling(pastDays.Open)
}

// follow makes records the shelves of concern.
func (k *Keeper) follow(records quorum.Shelves, now time.Duration) {
	self := k.View.Self()
	k.mu.Lock()
	defer k.mu.Unlock()
	shelves := make([]*shelf, len(records))
	for i, record := range records {
		s := newShelf(record)
		if old := k.overlapping(record.Keys); len(old) == 1 && old[0].Keys == record.Keys {
			s = old[0]
		}
		switch changed := s.Version != record.Version || s.lastAsked < 0; {
		case s.lastAsked >= 0 && record.Shrinks(s.Shelf) && !slices.Contains(record.Former, self):
			s.examineAt = min(s.examineAt, now) // a former keeper's going changes nothing for the others
		case changed && record.Involves(self), s.Version != record.Version:
			s.askEveryone(now)
		case changed:
			s.examineAt = min(s.examineAt, now)
		}
		s.Shelf, shelves[i] = record, s
	}
	k.shelves = shelves
}
