package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// These stories are of how control places shelves. Each has nine nodes, and one tenant whose history is backfilled.

// spread is a story whose history has been cut into shelves and has come to rest on all nodes.
type spread struct{ *shelved }

func playSpread(t *testing.T, tell func(*spread), changes ...setting) {
	t.Helper()
	small := func(s *sim.Settings) {
		s.SeriesPerTenant, s.Policy.ShelfBytes, s.Policy.Settle = 120, 200, time.Second
		s.Policy.StandInAfter, s.Policy.ReplaceAfter = 3*time.Second, 40*time.Second
	}
	playShelved(t, func(sh *shelved) {
		s := &spread{sh}
		s.Await("every node keeps some history", func() bool {
			return !slices.ContainsFunc(s.Hosts, func(h *sim.Host) bool { return len(closedRows(h)) == 0 })
		})
		s.awaitRest()
		tell(s)
	}, append([]setting{nodes(9), small}, changes...)...)
}

// awaitRest waits until the shelves have stayed as they are for a while, and their keepers have all the rows.
func (s *spread) awaitRest() {
	var last quorum.Shelves
	s.Await("the shelves are at rest", func() bool {
		last = s.PastDays().Shelves
		handedOver := !slices.ContainsFunc(last, func(shelf *quorum.Shelf) bool { return len(shelf.Former) > 0 })
		s.Sleep(12 * time.Second)
		return handedOver && len(s.changedSince(last)) == 0
	})
}

func (s *spread) changedSince(before quorum.Shelves) quorum.Shelves {
	return slices.DeleteFunc(slices.Clone(s.PastDays().Shelves), before.Current)
}

// successors returns the nodes that now have a host's places on the shelves that had rows.
func (s *spread) successors(h *sim.Host, before quorum.Shelves) (ids []quorum.NodeID) {
	now := s.PastDays().Shelves
	for _, series := range s.Series {
		if place := slices.Index(before.At(series.Key).Keepers[:], h.ID); place >= 0 {
			ids = append(ids, now.At(series.Key).Keepers[place])
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s *spread) zoneOf(h *sim.Host) (hosts []*sim.Host, ids []quorum.NodeID) {
	for i, other := range s.Hosts {
		if i%3 == slices.Index(s.Hosts, h)%3 {
			hosts, ids = append(hosts, other), append(ids, other.ID)
		}
	}
	return hosts, ids
}

func TestAWipedKeeperIsRebuiltByItsWholeZone(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		s.x.Wipe()
		s.x.Start()
		s.x.AwaitServing()
		s.Sleep(time.Second)
		_, zone := s.zoneOf(s.x)
		s.ElementsMatch(zone, s.successors(s.x, before))
		s.awaitRest()
		s.whole(s.a)
		s.NotEmpty(closedRows(s.x), "balance has given it its share again")
	})
}

func TestADrainedNodeIsLeftWithNoShelf(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.NoError(s.Drain(s.x.ID, false))
		began := s.World.Elapsed()
		s.Await("it is drained", func() bool {
			s.Less(s.World.Elapsed()-began, time.Minute)
			for _, n := range s.Status(s.a).Nodes {
				if n.ID == s.x.ID {
					return !n.Holds()
				}
			}
			return false
		})
		s.Empty(closedRows(s.x))
		s.whole(s.a)
	})
}

func TestAQuietKeeperIsReplacedOnlyAfterTheWait(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		s.x.Kill()
		s.Sleep(30 * time.Second)
		s.Empty(s.changedSince(before))
		s.Sleep(15 * time.Second)
		s.NotContains(s.successors(s.x, before), s.x.ID)
		s.x.Start()
	})
}

func TestAZoneThatIsLongAwayKeepsItsShelvesAndSeats(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		zone, _ := s.zoneOf(s.a)
		for _, h := range zone {
			h.Kill()
		}
		s.Sleep(time.Minute)
		s.Empty(s.changedSince(before))
		s.True(s.Table().At(s.Series[0].Key).Awaits(s.a.ID))

		s.y.Kill()
		s.Sleep(15 * time.Second)
		s.NotContains(s.successors(s.y, before), s.y.ID, "those shelves had one keeper left")
		for _, h := range append(zone, s.y) {
			h.Start()
		}
	})
}

func TestShelvesAreCutAndPlacedBeforeTheirFirstDayCloses(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.Sleep(30 * time.Second)
		shelves := s.PastDays().Shelves
		for _, h := range s.Hosts {
			s.True(slices.ContainsFunc(s.Series, func(series *rows.Series) bool { return shelves.At(series.Key).Keeps(h.ID) }), h)
			s.Empty(closedRows(h))
		}
	}, nodes(9), func(s *sim.Settings) { s.SeriesPerTenant, s.Policy.ShelfBytes, s.Policy.Settle = 120, 200, time.Second })
}
