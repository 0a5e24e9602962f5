package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// causeErased is that of damage which no reading shows. So a reading ends it only after ResortTo.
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

// ResortTo lets the next reading take back, from erased parts, some writes that no holder has. They lack only rows that an
// operator has purged, and a hole would take all the others too. The parts' other writes stay given up, and so are fetched whole.
func (s *Store) ResortTo(nowhere extent.ByDay) {
	s.resortTo(func(p *Part) extent.Extent { return nowhere.On(p.Day) })
}

func (s *Store) resortTo(writesOf func(*Part) extent.Extent) {
	parts := s.pinParts((*Part).erased)
	defer s.unpinAll(parts)
	s.locked(func() {
		for _, p := range parts {
			p.file.lastResort = p.file.lastResort.Union(writesOf(p).Intersect(p.whole()))
		}
	})
}

// erased reports whether the part has lost keys in that way.
func (p *Part) erased() bool { return p.damage != nil && p.damage.Cause == causeErased }
