package member

import (
	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// lostKeys returns the keys on which a start has lost rows: those of all its shards if
// its disk is empty or old. A disk that is behind because it is damaged is neither.
func (s *Session) lostKeys(boot store.Boot, registered *control.Registered) extent.Ranges {
	if boot.Damaged || !boot.Behind(registered.Commits) {
		return nil
	}
	var keys []extent.Range
	for _, rec := range registered.Update.Records {
		if rec.Involves(s.Self.ID) {
			keys = append(keys, rec.Keys)
		}
	}
	return extent.RangesOf(keys...)
}

func (s *Session) addRefilling(keys extent.Ranges) {
	s.View.mu.Lock()
	defer s.View.mu.Unlock()
	s.View.refilling = s.View.refilling.Union(keys)
}

// Refilling returns the keys whose rows were lost with an empty or old disk, until
// Refilled is called. They are kept on the disk, so that a restart does not end the wait.
func (s *Session) Refilling() extent.Ranges {
	s.View.mu.RLock()
	defer s.View.mu.RUnlock()
	return s.View.refilling
}

// Refilled notes that those rows are restored.
func (s *Session) Refilled() {
	v := s.View
	v.mu.Lock()
	defer v.mu.Unlock()
	v.refilling = nil
	v.revision.Add(1)
	v.changed.Notify()
}

// LostRows reports whether this start found its disk empty or old, though the rows may be back by now.
func (s *Session) LostRows() bool { return s.lostRows.Load() }
