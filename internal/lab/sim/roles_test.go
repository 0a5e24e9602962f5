package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// roles makes a cluster of so many members, and then keepers. The zones take turns.
func roles(members, keepers int) setting {
	return func(s *sim.Settings) {
		s.Nodes = members + keepers
		s.Roles = slices.Concat(slices.Repeat([]quorum.Role{quorum.MemberOnly}, members), slices.Repeat([]quorum.Role{quorum.KeeperOnly}, keepers))
	}
}

func TestRoleSeeds(t *testing.T) {
	requireService(t, explore(t, max(*seedCount*3/10, 1), func(s *sim.Settings) {
		roles(s.Nodes-s.Nodes/2+1, min(s.Nodes/2+1, 3))(s)
		s.RemoteBucket = s.Seals
	}))
}

func playRoles(t *testing.T, tell func(*shelved), changes ...setting) {
	t.Helper()
	play(t, func(s *story) {
		sh := &shelved{story: s}
		sh.saveLate(s.a)
		tell(sh)
	}, append([]setting{partsOnly, twoWaits}, changes...)...)
}

// awaitLayout waits until just some hosts have seats, and just some have shelves and the rows of closed days.
func (s *shelved) awaitLayout(members, keepers []*sim.Host) {
	s.Await("each node has its job", func() bool {
		return !slices.ContainsFunc(s.Hosts, func(h *sim.Host) bool {
			seated := slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return r.Involves(h.ID) })
			keeps := len(s.PastDays().Shelves.Involving(h.ID)) > 0 || h.Serving() && len(closedRows(h)) > 0
			return seated && !slices.Contains(members, h) || keeps && !slices.Contains(keepers, h)
		})
	})
	s.Converge()
	s.whole(s.Hosts[0])
}

func TestARunningClusterMovesToRoles(t *testing.T) {
	playRoles(t, func(s *shelved) {
		members, keepers := s.Hosts[:3], s.Hosts[3:]
		for i, h := range s.Hosts {
			h.Role = []quorum.Role{quorum.MemberOnly, quorum.KeeperOnly}[i/3]
			s.restartAs(h, compat.Build{})
			s.Converge()
		}
		stop := s.StartClients()
		s.Sleep(5 * time.Second)
		stop()
		s.awaitLayout(members, keepers)
		s.Empty(s.Status(s.a).Warnings)
	}, nodes(6))
}

func TestAZoneWithNoKeeperKeepsItsHistoryOnAMember(t *testing.T) {
	playRoles(t, func(s *shelved) {
		members := s.Hosts[:3]
		s.awaitLayout(members, s.Hosts[2:5])
		s.Len(s.Status(s.a).Warnings, 1)
		s.Contains(s.Status(s.a).Warnings[0], "past days are also given to n2")
		s.Roles = append(s.Roles, quorum.KeeperOnly)
		s.AddHost()
		s.awaitLayout(members, s.Hosts[3:])
	}, roles(3, 2))
}

func TestMembersTakeNoHistoryFromKeepersThatAreAway(t *testing.T) {
	playRoles(t, func(s *shelved) {
		members, keepers := s.Hosts[:3], s.Hosts[3:]
		s.awaitLayout(members, keepers)
		keepers[0].PowerCut()
		s.loseBuckets(sim.Refusing, keepers[1:]...)
		s.Sleep(2 * longWait)
		s.save(s.a)
		s.saveLate(s.a)
		for _, h := range members {
			s.Empty(s.PastDays().Shelves.Involving(h.ID))
		}
		keepers[0].Start()
		s.heal()
		s.awaitLayout(members, keepers)
	}, roles(3, 3), onS3)
}

func TestRolesOutliveALostZoneAndControlsData(t *testing.T) {
	playRoles(t, func(s *shelved) {
		members, keepers := s.Hosts[:6], s.Hosts[6:]
		s.awaitLayout(members, keepers)
		s.Control.Wipe()
		s.Control.Start()
		s.Await("control is rebuilt", s.Control.Ready)
		s.Sleep(time.Minute)
		s.awaitLayout(members, keepers)
		zone := []*sim.Host{s.Hosts[2], s.Hosts[5], s.Hosts[8]}
		for _, h := range zone {
			h.PowerCut()
		}
		s.Sleep(time.Minute)
		s.save(members[0])
		s.whole(keepers[0])
		s.False(slices.ContainsFunc(keepers, s.seated), "only members stand in")
		for _, h := range zone {
			h.Wipe()
			h.Start()
		}
		s.awaitLayout(members, keepers)
	}, roles(6, 3))
}

func TestANodeThatReturnsAsAKeeperIsNotAwaitedInItsOldSeats(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.a.Kill()
		s.Sleep(70 * time.Second) // its stand-ins keep its seats
		s.a.Role = quorum.KeeperOnly
		s.a.AwaitServing()
		for range 500 {
			s.Sleep(10 * time.Millisecond)
			s.False(slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return r.Awaits(s.a.ID) }))
		}
		s.unaided()
	}, nodes(6), settled)
}
