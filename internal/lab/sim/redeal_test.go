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
		stalled := zone[(slices.Index(zone, s.x)+1)%len(zone)]
		s.drop(fetches(stalled))
		for _, h := range zone {
			s.delay(time.Second, fetches(h))
		}
		s.x.Wipe()
		s.x.AwaitServing()
		s.False(s.restoredBy(zone))
		s.soon(30*time.Second, "the zone has its copy again", func() bool { return s.restoredBy(zone) })
	})
}
