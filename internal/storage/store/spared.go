package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// causeErased is that of damage which no reading shows. So a reading ends it only after resortTo.
const causeErased = "this disk has erased rows for a purge that the cluster has not kept"

// LoseErased takes out of held every write from which some purges may have erased rows, so that repair fetches those again.
// An erased part claims the same writes as before. Its file stays as a damaged one does, since it has other rows too.
// No purge may be under way.
func (s *Store) LoseErased(purges tenant.Purges) error {
	if !s.isRunning() {
		return ErrClosed
	}
	parts := s.pinParts(func(p *Part) bool { return len(purges.In(p.Extent.Hull())) > 0 })
	defer s.unpinAll(parts)
	var findings []finding
	for _, p := range parts {
		var keys []extent.Range
		for _, purge := range purges.In(p.Extent.Hull()) {
			if purge.Reaches(p.Day) {
				keys = append(keys, purge.Keys())
			}
		}
		findings = append(findings, finding{part: p, bad: extent.RangesOf(keys...), cause: causeErased})
	}
	_, err := s.record(findings)
	return err
}

// resortTo lets the next reading take back the erased ones among some parts, whose writes nobody else seems to have.
// They lack only rows that an operator has purged, and a hole would take all the others too.
func (s *Store) resortTo(parts []*Part) {
	s.locked(func() {
		for _, p := range parts {
			if p.erased() {
				p.file.lastResort = true
			}
		}
	})
}

// erased reports whether the part has lost keys in that way.
func (p *Part) erased() bool { return p.damage != nil && p.damage.Cause == causeErased }
