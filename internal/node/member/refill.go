package member

import (
	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// hasLostRows reports whether a start may lack rows that its node had: its index is empty, old or
// damaged, or its bucket is empty or old. One file that is gone from a labelled bucket is only damage.
func (s *Session) hasLostRows(boot store.Boot, registered *control.Registered) bool {
	lostBucket := s.emptiedBucket || s.Store.MissingParts() > 1
	return !registered.New && (boot.Damaged || boot.Behind(registered.Commits) || lostBucket)
}

// noteLoss judges a start's disk, and reports whether it has lost rows. Which ones it cannot
// tell: its seats and shelves may have gone to others, and control may not remember them.
func (s *Session) noteLoss(boot store.Boot, registered *control.Registered) bool {
	if len(registered.Update.Records) == 0 {
		s.unformed.Store(registered.Seal.Generation)
	}
	lost := s.hasLostRows(boot, registered)
	if lost {
		s.addRefilling(extent.Ranges{extent.All})
		s.lostRows.Store(true)
	}
	return lost
}

// formedAnew reports whether the cluster is newer than this start. A control that has
// no records may also have lost them, but its rebuild then begins a new generation.
func (s *Session) formedAnew() bool {
	return len(s.View.Table()) > 0 && s.unformed.Load() == s.View.sealed().Generation
}

func (s *Session) addRefilling(keys extent.Ranges) {
	s.View.mu.Lock()
	defer s.View.mu.Unlock()
	s.View.refilling = s.View.refilling.Union(keys)
}

// Refilling returns the keys on which rows may have been lost with a disk, until Refilled
// is called. They are kept on the disk, so that a restart does not end the wait.
func (s *Session) Refilling() extent.Ranges {
	if s.formedAnew() {
		return nil
	}
	s.View.mu.RLock()
	defer s.View.mu.RUnlock()
	return s.View.refilling
}

// Refilled notes that those rows are restored, or that there were none.
func (s *Session) Refilled() {
	if s.formedAnew() {
		s.lostRows.Store(false)
	}
	v := s.View
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.refilling) > 0 {
		v.refilling = nil
		v.revision.Add(1)
		v.changed.Notify()
	}
}

// LostRows reports whether this start found its disk empty, old or damaged, though the rows may be back by now.
func (s *Session) LostRows() bool { return s.lostRows.Load() && s.View.Ready() && !s.formedAnew() }
