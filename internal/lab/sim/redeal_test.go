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

func TestTheSeatsOfADeadNodeDoNotWaitForItsShelves(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.saveParts(5, s.a, s.b, s.c)
		zone, _ := s.zoneOf(s.a)
		s.setBulkRate(100)
		s.a.Kill()
		s.Await("a stand-in has its seat", func() bool { return !s.seated(s.a) })
		standIn := zone[slices.IndexFunc(zone, s.seated)]
		for _, h := range zone {
			if h != standIn {
				s.drop(fetches(h))
			}
		}
		s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.a) })
		s.Sleep(7 * time.Second)
		s.True(standIn.Node.View.Bulk().Paused())
		open := func(h *sim.Host) extent.ByDay { return h.Node.Store.Held(extent.All, s.PastDays().Open, extent.MaxDay) }
		s.Empty(open(s.b).Subtract(open(standIn)))
		s.setBulkRate(0)
		s.a.Start()
	}, idleCompactor, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 1 })
}
