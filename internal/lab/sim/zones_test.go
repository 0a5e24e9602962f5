package sim_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
)

// These stories are of a whole zone's outage, which must cost what was missed and not what is stored.

func manyShards(s *sim.Settings) {
	s.Nodes, s.Policy.ShardsPerNode, s.Tenants, s.SeriesPerTenant = 6, 2, 16, 1
}

// fillDays writes a row to every series on each of some days, the last of which is today, and lets them settle.
func (s *story) fillDays(days int) {
	for ago := range days {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -ago), s.Series...)))
	}
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
	}
	s.Sleep(2 * time.Minute)
	s.True(s.Status(s.a).Converged)
}

// cutZone cuts off the zone of a host.
func (s *story) cutZone(of *sim.Host) {
	for _, h := range s.Hosts {
		if s.a.Node.View.Zone(h.ID) == s.a.Node.View.Zone(of.ID) {
			h.Isolate()
		}
	}
}

// traffic counts the calls of the methods that start with any of some prefixes, and their bytes both ways.
type traffic struct{ calls, bytes int }

func (s *story) countTraffic(prefixes ...string) *traffic {
	t := &traffic{}
	s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(p.Method, prefix) }) {
			if t.bytes += p.Bytes; !p.Reply {
				t.calls++
			}
		}
		return 0, false
	})
	return t
}

func TestAZonesOutageCostsNoMoreWithManyDaysStored(t *testing.T) {
	t.Parallel()
	costs := map[int]traffic{2: {}, 88: {}}
	for _, days := range slices.Sorted(maps.Keys(costs)) {
		playSeed(t, *firstSeed, func(s *story) {
			s.fillDays(days)
			cost := s.countTraffic("repair.", "keep.")
			s.cutZone(s.c)
			for range 9 {
				s.Sleep(5 * time.Second)
				s.save(s.a)
			}
			s.NotZero(s.Status(s.a).StandIns)
			s.heal()
			for !s.Status(s.a).Converged {
				s.Sleep(500 * time.Millisecond)
			}
			s.Sleep(20 * time.Second) // for the stand-ins to release their copies
			costs[days] = *cost
		}, manyShards)
	}
	t.Logf("%+v", costs)
	require.Less(t, costs[88].calls, costs[2].calls*5/4)
	require.Less(t, costs[88].bytes, costs[2].bytes*5/4)
}

func TestLateRowsWaitQuietlyForAKeeperThatIsAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.drop(func(p simnet.Packet) bool { return p.From == s.z.Addr || p.To == s.z.Addr })
		s.saveLate(s.a)
		s.Sleep(time.Minute)
		var probes, others int
		stop := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			switch {
			case p.Method != "keep.inventory" || p.Reply || p.From == s.z.Addr:
			case p.To == s.z.Addr:
				probes++
				s.Less(p.Bytes, probeBytes, "a probe has no questions")
			default:
				others++
			}
			return 0, false
		})
		s.Sleep(time.Minute)
		stop()
		s.NotZero(probes)
		s.Zero(others)

		s.heal()
		s.Sleep(10 * time.Second)
		s.Equal(known(s.a), held(s.z))
	}, patient)
}

func TestStatusDoesNotCountAgainWhatAnAbsentKeeperHad(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.True(s.Status(s.a).ThreeCopies)
		s.z.Isolate()
		status := s.Status(s.a)
		s.False(status.ThreeCopies)
		s.Positive(status.BytesOnTwoCopies)

		s.heal()
		s.Sleep(10 * time.Second)
		census := s.countTraffic("keep.census")
		s.True(s.Status(s.a).ThreeCopies)
		s.Zero(census.calls)
	})
}

func TestStatusNoticesWhatAKeeperLostWhileAnotherWasAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.True(s.Status(s.a).ThreeCopies)
		s.z.Isolate()
		s.Zero(s.Status(s.a).BytesOnOneCopy)
		s.starve(s.y)
		for _, part := range s.y.Parts() {
			part.Truncate()
		}
		s.NoError(s.y.Scrub())
		s.Sleep(20 * time.Second)
		s.Positive(s.Status(s.a).BytesOnOneCopy)
	})
}

// The stand-in lacks the rows and does not count them, so the members that hold them must.
func TestStatusCountsLateRowsThatOnlyAStandInsPartnersHold(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.c.Kill()
		s.starve(s.x, s.y, s.z)
		s.saveLate(s.a)
		s.Await("z stands in", func() bool { return s.seated(s.z) })
		s.Sleep(time.Second)
		s.Equal(s.c.ID, s.Table().At(s.Series[0].Key).Member(s.z.ID).For)
		s.False(s.Status(s.a).ThreeCopies)
	})
}

// A relay takes long even when all is well, so waiting out a multiple of that for each lost one would cost a second.
func TestALargeTenantsWritesGoRoundAZoneAtOnce(t *testing.T) {
	play(t, func(s *story) {
		lost := s.spread()
		zone := lost.Node.View.Zone
		router := s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return zone(h.ID) != zone(lost.ID) })]
		s.delay(30*time.Millisecond, func(p simnet.Packet) bool { return strings.HasPrefix(p.Method, "ingest.") && !p.Reply })
		slowest := func() (longest time.Duration) {
			// The roll call stands for the router's other work, which in a fleet reaches every node.
			defer s.Go(func() { s.Status(router) })()
			for _, o := range s.offer(100, 20*time.Millisecond, func(int) error { return s.Write(router, s.Scrape()) }) {
				s.NoError(o.err)
				longest = max(longest, o.took)
			}
			return longest
		}
		calm := slowest()
		s.cutZone(lost)
		took := slowest()
		t.Log(calm, took)
		s.Less(took, 4*calm)
	}, wide, nodes(9))
}

func TestWritesAreCoordinatedAndRelayedInTheirRoutersZone(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		zone := func(addr string) string { return s.a.Node.View.Zone(quorum.NodeID(addr)) }
		calls := map[string]int{}
		s.drop(func(p simnet.Packet) bool {
			if (p.Method == "ingest.forward" || p.Method == "ingest.relay") && zone(p.From) != zone(p.To) {
				calls["across zones"]++
			}
			calls[p.Method]++
			return false
		})
		for _, h := range s.Hosts {
			s.save(h)
		}
		s.Zero(calls["across zones"])
		s.Positive(calls["ingest.forward"])
		s.Positive(calls["ingest.relay"])
	}, wide, nodes(9))
}

func TestAZoneThatIsJustBackIsTheLastChoice(t *testing.T) {
	play(t, func(s *story) {
		zone := s.a.Node.View.Zone
		var chosen int
		s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if (p.Method == "ingest.forward" || p.Method == "query.read") && !p.Reply && zone(quorum.NodeID(p.To)) == zone(s.a.ID) {
				chosen++
			}
			return 0, false
		})
		use := func(h *sim.Host) {
			s.save(h)
			s.whole(h, h, h) // one read may go elsewhere because an answer happens to be late
		}
		// A node that has no seat in a shard reads it from the first member, which is a, once none is cold from its start.
		outsiders := s.outsiders()
		router := outsiders[slices.IndexFunc(outsiders, func(h *sim.Host) bool { return zone(h.ID) != zone(s.a.ID) })]
		s.Sleep(10 * time.Second)
		use(router)
		s.NotZero(chosen)
		chosen = 0
		s.cutZone(s.a)
		s.Status(router)
		s.Sleep(6 * time.Second)
		s.heal()
		s.Status(router)
		// The first request would go elsewhere even if the zone were not spared.
		for range 10 {
			use(router)
			s.Zero(chosen)
			s.Sleep(time.Second)
		}
		s.Sleep(10 * time.Second)
		use(router)
		s.NotZero(chosen)
	}, manyShards, nodes(9))
}

func TestAZoneKeepsClientsAwayFromItsCutUntilItHasCaughtUp(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		zone := s.a.Node.View.Zone
		inside := func(addr string) bool { return zone(quorum.NodeID(addr)) == zone(s.c.ID) }
		s.drop(func(p simnet.Packet) bool { return inside(p.From) != inside(p.To) }) // its nodes still reach each other
		s.soon(20*time.Second, "c does not serve", func() bool { return s.c.Node.NotServing() != nil })
		s.Sleep(20 * time.Second)
		s.save(s.a)
		s.NoError(s.a.Node.NotServing())
		s.heal()
		lift := s.drop(fetches(s.c))
		for range 10 {
			s.Sleep(time.Second)
			s.Error(s.c.Node.NotServing())
		}
		lift()
		s.soon(25*time.Second, "c serves", func() bool { return s.c.Node.NotServing() == nil })
		s.Less(s.offer(1, 0, func(int) error { return s.Write(s.c, s.Scrape()) })[0].took, 50*time.Millisecond)
	}, manyShards, nodes(9))
}

func TestNodesThatWereAllCutOffServeAsSoonAsTheyAreBack(t *testing.T) {
	play(t, func(s *story) {
		for i, h := range s.Hosts { // whichever has missed a write cannot catch up
			s.drop(fetches(h))
			lift := s.drop(func(p simnet.Packet) bool { return p.To == h.Addr && p.Method == "ingest.replicate" && !p.Reply })
			s.save(s.Hosts[(i+1)%len(s.Hosts)])
			s.Sleep(5 * time.Second)
			lift()
			s.Sleep(5 * time.Second)
		}
		for _, h := range s.Hosts {
			h.Isolate()
		}
		s.Sleep(30 * time.Second)
		s.Net.Heal()
		s.soon(5*time.Second, "clients have a node", func() bool {
			return slices.ContainsFunc(s.Hosts, func(h *sim.Host) bool { return h.Node.NotServing() == nil })
		})
	})
}

func TestSeedsWithZoneCuts(t *testing.T) {
	explore(t, max(*seedCount/25, 4), func(s *sim.Settings) {
		s.Nodes, s.ZoneCuts = max(s.Nodes, 6), true
	})
}

// zoneWaits makes up for how small and idle a story's cluster is.
func zoneWaits(s *sim.Settings) { s.Policy.ZoneWait = 10_000 * time.Hour }

// keepWriting saves a row to every series each second.
func (s *story) keepWriting(seconds int) {
	for range seconds {
		s.save(s.a)
		s.Sleep(time.Second)
	}
}

func TestABriefOutageOfAZoneMovesNoSeat(t *testing.T) {
	play(t, func(s *story) {
		s.keepWriting(30)
		before := s.Table()
		s.cutZone(s.c)
		s.keepWriting(120)
		s.whole(s.a, s.b)
		s.Equal(before, s.Table())

		s.heal()
		s.keepWriting(10)
		s.True(s.Status(s.a).Converged)
	}, manyShards, zoneWaits)
}

func TestARestartElsewhereEndsTheWaitForAZone(t *testing.T) {
	play(t, func(s *story) {
		s.keepWriting(30)
		s.cutZone(s.c)
		s.keepWriting(30)
		s.Zero(s.Status(s.a).StandIns)
		s.b.Kill()
		s.b.AwaitServing()
		s.Sleep(5 * time.Second)
		s.Equal(len(s.Table()), s.Status(s.a).StandIns)
	}, manyShards, zoneWaits)
}

// A new stamp has every shelf of the node counted again, and a zone's return ends a seat on every node.
func TestAKeepersStampOutlastsAReleaseAndCoversOnlyClosedDays(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		stamp := s.z.Node.Keeper.Stamp()
		s.c.Kill()
		s.Await("z stands in", func() bool { return s.seated(s.z) })
		s.save(s.a)
		s.c.AwaitServing()
		s.Await("z has released its copy", func() bool { return !s.Table().At(s.Series[0].Key).Involves(s.z.ID) })
		s.Equal(stamp, s.z.Node.Keeper.Stamp())

		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			history := n.View.PastDays()
			pieces := keep.Pieces(history, n.View.Table().At(s.Series[0].Key), extent.MinDay)
			for ahead := range extent.Day(2) {
				copies := n.Keeper.Census(ctx, history.Open+ahead, pieces, func(id quorum.NodeID) bool { return id != s.z.ID })
				s.Equal(ahead == 0, copies[0][0].Keeps)
			}
			return nil
		}))
	})
}
