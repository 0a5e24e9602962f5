package store

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
)

// This file has the signs, beside MissingParts, that a start has lost rows.

// BehindSeal reports whether the seal knows of writes on keys that the disk does not. It may only be called before Begin.
func (s *Store) BehindSeal(keys extent.Ranges) (behind bool) {
	s.locked(func() {
		behind = slices.ContainsFunc(s.found.sealDays, func(m sealfile.Day) bool {
			d := s.dayIfAny(m.Day).settle(extent.All)
			unknown := m.Known.Extent.ClipTo(keys).Subtract(d.known.Extent)
			for _, t := range d.tombstones { // the seal is trimmed only some time after a release
				unknown = unknown.Subtract(t.Extent)
			}
			return m.Day >= s.horizon && !unknown.IsEmpty()
		})
	})
	return behind
}

// Unlisted reports whether the store has yet to compare its index with a bucket that was away at the start.
func (s *Store) Unlisted() (unlisted bool) {
	s.locked(func() { unlisted = s.unreconciled != nil || s.state == opened && s.found.unlisted != nil })
	return unlisted
}

// HasLost reports whether damage has taken writes from this node that it has not got back.
func (s *Store) HasLost() bool {
	return len(s.clipped(extent.All, extent.MinDay, extent.MaxDay, (*day).missing)) > 0
}
