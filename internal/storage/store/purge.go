package store

import "github.com/corvane-telemetry/stemma/internal/core/extent"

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
