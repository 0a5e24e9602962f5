package store

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// Disowned returns the keys and the times at which the writes that Disown has dropped from a day may have had rows.
// Some of those can live on, unclaimed, in a part that repair picked out of a merged one.
func (s *Store) Disowned(day extent.Day) (keys extent.Ranges, periods extent.Periods) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.dayIfAny(day)
	return d.disowned.Keys, d.disowned.Periods
}
