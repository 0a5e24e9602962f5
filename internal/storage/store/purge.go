package store

import (
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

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
