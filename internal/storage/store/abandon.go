package store

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/seal"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Only a write's coordinator can report it as saved, so only the coordinator can
// testify that it never was (rule 12). Such a write is abandoned. That stays
// true for good, so it may be recorded late and be read from a disk of any age.

// Abandon notes that this node, which coordinated w, will never report it as
// saved. It does not block.
func (s *Store) Abandon(w rows.Write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.Day >= s.horizon {
		d, e := s.day(w.Day), extent.OfWrite(w.Keys, w.ID)
		d.abandoned, d.newlyAbandoned = d.abandoned.Union(e), d.newlyAbandoned.Union(e)
		s.wakeJanitor.Notify()
	}
}

// Promise must succeed before this node reports as saved any of the writes that
// it coordinated. A sealed start abandons all that follows the last promise of a
// stream. Writes are numbered from 1, so a promise of number 0 only names a stream.
func (s *Store) Promise(writes ...rows.Write) error {
	if s.cfg.Seal == nil {
		return nil
	}
	marks := make([]seal.Mark, len(writes))
	for i, w := range writes {
		marks[i] = seal.Mark{Day: w.Day, Keys: w.Keys, Last: w.ID}
	}
	defer hold(s.mirroring)()
	if !s.isRunning() {
		return ErrClosed // the mirror may be closed already, and would outlive the promise
	}
	return s.mirror.Raise(marks)
}

// Testimony is the writes that one coordinator has abandoned, day by day.
type Testimony []dayExtent

// dayExtent is some writes of one day.
type dayExtent struct {
	_      struct{} `cbor:",toarray"`
	Day    extent.Day
	Extent extent.Extent
}

// On returns one day's writes.
func (t Testimony) On(day extent.Day) extent.Extent {
	if i := slices.IndexFunc(t, func(d dayExtent) bool { return d.Day == day }); i >= 0 {
		return t[i].Extent
	}
	return extent.Extent{}
}

// Abandoned returns the writes within keys that this node has abandoned.
func (s *Store) Abandoned(keys extent.Range) (t Testimony) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		if e := d.abandoned.Clip(keys); !e.IsEmpty() {
			t = append(t, dayExtent{Day: d.number, Extent: e})
		}
	}
	return t
}

// saveAbandoned commits to the index what Abandon has noted.
func (s *Store) saveAbandoned() error {
	edit := new(index.Edit)
	s.locked(func() {
		for _, d := range s.days {
			if !d.newlyAbandoned.IsEmpty() {
				edit.Days = append(edit.Days, index.Day{Day: d.number, Abandoned: d.newlyAbandoned})
			}
		}
	})
	if len(edit.Days) == 0 {
		return nil
	}
	return s.edit(&pendingEdit{Edit: edit, then: func() {
		for _, saved := range edit.Days {
			d := s.dayIfAny(saved.Day)
			d.newlyAbandoned = d.newlyAbandoned.Subtract(saved.Abandoned)
		}
	}})
}
