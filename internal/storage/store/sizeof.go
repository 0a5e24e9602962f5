package store

import "github.com/corvane-telemetry/stemma/internal/core/extent"

// SizeOf estimates the bytes of those of some writes of a day that the store holds. It takes the writes
// of one part to be alike, and a row that is in no part yet for a byte.
func (s *Store) SizeOf(day extent.Day, writes extent.Extent) int64 {
	if writes.IsEmpty() {
		return 0
	}
	type holder struct {
		writes extent.Extent
		bytes  int64
	}
	var holders []holder
	for _, p := range s.partsBeside(nil, day, writes) {
		holders = append(holders, holder{p.Extent, p.Size})
	}
	s.locked(func() {
		d, hull := s.dayIfAny(day), writes.Hull()
		for _, h := range d.heads {
			if h.keys.Overlaps(hull) {
				holders = append(holders, holder{h.extent(), h.Rows()})
			}
		}
		for _, p := range d.parked {
			if p.keys.Overlaps(hull) {
				holders = append(holders, holder{p.extent(), p.rows})
			}
		}
	})
	var bytes float64
	for _, h := range holders {
		if all := h.writes.Weight(); all > 0 {
			bytes += float64(h.bytes) * h.writes.Intersect(writes).Weight() / all
		}
	}
	return int64(bytes)
}
