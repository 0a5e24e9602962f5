package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Only a write's coordinator can report it as saved, so only the coordinator can
// declare that it never was (rule 12). Such a write is abandoned. That stays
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

// Promise must succeed before this node reports as saved a write that
// it coordinated. A sealed start abandons the writes of a stream that have no
// promise. Writes are numbered from 1, so a promise of number 0 only names a stream.
func (s *Store) Promise(w rows.Write) error {
	if s.cfg.Seal == nil {
		return nil
	}
	defer hold(s.sealing)()
	if !s.isRunning() {
		return ErrClosed // the seal may be closed already, and would outlive the promise
	}
	return s.sealFile.Raise([]sealfile.Promise{{Day: w.Day, Keys: w.Keys, Last: w.ID}})
}

// Abandoned returns the writes within keys that this node has abandoned.
func (s *Store) Abandoned(keys extent.Range) (abandoned extent.ByDay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		abandoned = abandoned.With(d.number, d.abandoned.Clip(keys))
	}
	return abandoned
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
