package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories are of faults that come while an earlier one lasts. Neither may keep the other from being healed.

// cutOff cuts some hosts off from everything but each other.
func (s *story) cutOff(hosts ...*sim.Host) (lift func()) {
	inside := func(addr string) bool {
		return slices.ContainsFunc(hosts, func(h *sim.Host) bool { return h.Addr == addr })
	}
	return s.drop(func(p simnet.Packet) bool { return inside(p.From) != inside(p.To) })
}

func TestAZoneThatReturnsWithAnEvictedNodeHasItsCopiesAgain(t *testing.T) {
	t.Run("that node fetches", func(t *testing.T) { returnWithAnEvictedNode(t, true) })
	t.Run("it cannot", func(t *testing.T) { returnWithAnEvictedNode(t, false) })
}

func returnWithAnEvictedNode(t *testing.T, canFetch bool) {
	play(t, func(s *story) {
		via, slow := s.Hosts[0], s.Hosts[2]
		s.save(via)
		cure := slow.SlowLink()
		s.awaitEviction(slow)
		lift := s.cutOff(slow, s.Hosts[5], s.Hosts[8])
		s.Sleep(30 * time.Second)
		s.save(via)
		if !canFetch {
			defer s.drop(fetches(slow))()
		}
		lift()
		s.Sleep(40 * time.Second)
		status := s.Status(via)
		s.True(status.ThreeCopies, "%q", status.Reasons)
		s.Zero(s.seats(slow))
		cure()
	}, manyShards, nodes(9), settled)
}

// inTurn strikes a host of each zone, each once the one before has been rebuilt.
func (s *spread) inTurn(strike func(*sim.Host)) {
	via := s.Hosts[0]
	for _, h := range s.Hosts[3:6] {
		strike(h)
		s.soon(2*loneWait, "it is rebuilt", func() bool { return !s.keepsShelves(h) && s.seats(h) == 0 && s.Status(via).ThreeCopies })
		s.save(via)
	}
}

func TestDisksThatFailInTurnAreAllRebuilt(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.inTurn(func(h *sim.Host) {
			s.lifts = append(s.lifts, h.ReadOnlyDisk())
			s.awaitEviction(h)
		})
	}, twoWaits)
}

func TestNodesThatDieInTurnAreAllRebuilt(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.inTurn(func(h *sim.Host) {
			s.failOver()
			s.Sleep(10 * time.Second)
			h.Kill()
		})
		for _, h := range s.Hosts[3:6] {
			h.Start()
		}
	}, twoWaits)
}

func TestNeitherLongVisitsNorFailoversCancelEachRebuild(t *testing.T) {
	playSpread(t, func(s *spread) {
		var before quorum.Shelves
		for visit := range 2 {
			before = s.PastDays().Shelves
			s.x.Kill()
			s.rebuild()
			s.failOver()
			s.x.AwaitServing()
			s.Sleep(25 * s.Policy.StandInAfter)
			s.Equal(visit == 0, s.keepsShelves(s.x))
		}
		s.requireReturn(before)
	}, twoWaits)
}

func TestAZonesOnlyNodeOfARoleIsRebuilt(t *testing.T) {
	for _, number := range []int{2, 5} {
		t.Run(fmt.Sprint("n", number), func(t *testing.T) {
			playRoles(t, func(s *shelved) {
				members, keepers := s.Hosts[:3], s.Hosts[3:]
				s.awaitLayout(members, keepers)
				s.save(members[0])
				s.Hosts[number].PowerCut()
				s.Sleep(longWait - 10*time.Second)
				s.save(members[0])
				s.soon(time.Minute, "there are three copies", func() bool { return s.Status(members[0]).ThreeCopies })
				s.Hosts[number].Start()
				s.awaitLayout(members, keepers)
			}, roles(3, 3))
		})
	}
}

func TestTheNodesOfAMachineThatIsCutOffDoNotServe(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		machine := s.Neighbours(s.a)
		lift := s.cutOff(machine...)
		s.Sleep(25 * time.Second)
		for _, h := range s.Hosts {
			s.Equal(slices.Contains(machine, h), h.Node.NotServing() != nil, h)
		}
		lift()
	}, machines(3, 3), func(s *sim.Settings) { s.Zones = 1 })
}
