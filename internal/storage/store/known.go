package store

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Inherit durably merges the cells' Known into known, and adds it to the seal.
func (s *Store) Inherit(_ context.Context, cells []Cell) error {
	if !s.isRunning() {
		return ErrClosed
	}
	edit := &index.Edit{Bulk: true} // a heal begins with this
	s.locked(func() {
		for _, c := range cells {
			fresh := c.Known.Extent.Subtract(s.dayIfAny(c.Day).settle(extent.All).known.Extent)
			if c.Day >= s.horizon && !fresh.IsEmpty() {
				known := extent.Known{Extent: c.Known.Extent, Times: c.Known.Times.Only(fresh.IDs())}
				if !c.Trusted {
					known.Times = extent.AllDay(fresh).Times
				}
				edit.Days = append(edit.Days, index.Day{Day: c.Day, Known: &known})
			}
		}
	})
	if len(edit.Days) == 0 {
		return s.publish(nil, func() {})
	}
	return s.edit(&pendingEdit{Edit: edit})
}

// Disown drops from known whatever of e is not held.
func (s *Store) Disown(_ context.Context, day extent.Day, e extent.Extent) error {
	if !s.isRunning() {
		return ErrClosed
	}
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	s.locked(func() {
		d := s.dayIfAny(day).settle(extent.All)
		if e = e.Intersect(d.known.Extent).Subtract(d.held); !e.IsEmpty() {
			edit.Days = []index.Day{d.forgetting(index.Day{Disowned: index.Region{Keys: e.Keys(), Periods: d.known.Periods(e, day)}}, e, s.lastLogged())}
		}
	})
	return s.shrinkKnown(&pendingEdit{Edit: edit})
}

// forgetting completes an edit that drops e from known, as of a commit. A start ignores any
// logged write that overlaps the tombstone, so the edit restates what is known of those writes at other keys.
func (d *day) forgetting(edit index.Day, e extent.Extent, commit uint64) index.Day {
	ids := e.IDs()
	known := extent.Known{Extent: d.known.Extent.Intersect(extent.Of(extent.All, ids)), Times: d.known.Times.Only(ids)}
	edit.Day, edit.Known, edit.Forget = d.number, &known, &e
	edit.Tombstones = []index.Tombstone{{Extent: e, Commit: commit, Files: edit.Removed}}
	return edit
}

// shrinkKnown commits an edit that takes writes out of known, and then out of
// the seal. A seal that knows too much is safe, so the order does no harm.
func (s *Store) shrinkKnown(p *pendingEdit) error {
	if len(p.Days) == 0 && p.Horizon == nil {
		return nil
	}
	err := s.edit(p)
	defer hold(s.sealing)()
	if p.Horizon != nil {
		s.sealFile.Expire(*p.Horizon)
	}
	return errors.Join(err, s.sealFile.Rewrite())
}

// Expire drops the days before horizon with their parts and claims, and refuses
// later writes to them. It frees their space even if the disk is too full to record it.
func (s *Store) Expire(_ context.Context, horizon extent.Day) error {
	if !s.isRunning() {
		return ErrClosed
	}
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	s.locked(func() {
		if horizon > s.horizon {
			edit.Horizon = &horizon
		}
	})
	return s.shrinkKnown(&pendingEdit{Edit: edit, insist: true, then: func() {
		s.recountHeads()
		s.wakeFlusher.Notify()
	}})
}

// Disowned returns the keys and the times at which the writes that Disown has dropped from a day may have had rows.
// Some of those can live on, unclaimed, in a part that repair picked out of a merged one.
func (s *Store) Disowned(day extent.Day) (keys extent.Ranges, periods extent.Periods) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.dayIfAny(day)
	return d.disowned.Keys, d.disowned.Periods
}

// ErrPurged refuses a write that the store would drop, so that it never counts as a copy.
var ErrPurged = errors.New("this node has purged the day of the rows")

// PurgeLine returns the first day that the store has not purged.
func (s *Store) PurgeLine() extent.Day {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.horizon
}

// OldestDay returns the first day, not before from, of which the store knows a write or has a file.
func (s *Store) OldestDay(from extent.Day) (extent.Day, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(from, extent.MaxDay) {
		if len(d.parts) > 0 || !d.settle(extent.All).known.Extent.IsEmpty() {
			return d.number, true
		}
	}
	return 0, false
}
