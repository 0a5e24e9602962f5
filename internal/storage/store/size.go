package store

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// SizeOn estimates the bytes of the rows in keys on the days from from to to.
func (s *Store) SizeOn(keys extent.Range, from, to extent.Day) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(from, to) {
		bytes += d.sizeWithin(extent.Ranges{keys})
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
	return max(d.sizeWithin(outside), 1)
}

// sizeWithin takes a part's bytes to be spread evenly over the keys of its writes. Its own keys may be a million times wider.
func (d *day) sizeWithin(keys extent.Ranges) (bytes int64) {
	for _, p := range d.parts {
		if keys.Overlaps(p.Keys) && !p.Extent.IsEmpty() {
			live := p.Extent.Keys()
			bytes += int64(float64(p.Size) * live.Intersect(keys).Fraction() / live.Fraction())
		}
	}
	return bytes
}
