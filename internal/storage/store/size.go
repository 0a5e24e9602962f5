package store

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// SizeOn is Size for the days from from to to.
func (s *Store) SizeOn(keys extent.Range, from, to extent.Day) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(from, to) {
		bytes += d.totalIn(keys).bytes
	}
	return bytes
}

// SizeOutside estimates the bytes of one day's rows on other keys than the given ones.
// It is zero only if there are no such rows: those that are still in the log count as a byte.
func (s *Store) SizeOutside(keys extent.Ranges, day extent.Day) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.dayIfAny(day).settle(extent.All)
	outside := d.held.Keys().Subtract(keys)
	if len(outside) == 0 {
		return 0
	}
	for _, p := range d.parts {
		if outside.Overlaps(p.Keys) && !p.Extent.IsEmpty() {
			live := p.Extent.Keys()
			bytes += int64(float64(p.Size) * live.Intersect(outside).Fraction() / live.Fraction())
		}
	}
	return max(bytes, 1)
}
