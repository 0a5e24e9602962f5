package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// These stories are of a rebuild that is dealt again while it runs.

// restoredBy reports whether the hosts have closed rows of every series between them.
func (s *spread) restoredBy(hosts []*sim.Host) bool {
	var held extent.Ranges
	for _, h := range hosts {
		held = held.Union(closedRows(h).Keys())
	}
	return !slices.ContainsFunc(s.Series, func(series *rows.Series) bool {
		return !held.Overlaps(extent.Range{First: series.Key, Last: series.Key})
	})
}

func TestAStalledReceiverIsRelievedOfItsShelves(t *testing.T) {
	playSpread(t, func(s *spread) {
		zone, _ := s.zoneOf(s.x)
		zone = slices.DeleteFunc(zone, func(h *sim.Host) bool { return h == s.x })
		s.drop(fetches(zone[0]))
		s.x.Kill()
		s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
		s.Sleep(5 * time.Second)
		s.False(s.restoredBy(zone))
		s.soon(15*time.Second, "the zone has its copy again", func() bool { return s.restoredBy(zone) })
		s.x.Start()
	})
}
