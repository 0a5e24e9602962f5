package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/census"
)

func TestWhatAStatusSendsEachNodeDoesNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	perNode := map[int]int{}
	for _, size := range []int{6, 24} {
		playSeed(t, *firstSeed, func(s *story) {
			s.Sleep(5 * time.Second)
			s.Status(s.b)
			var bytes int
			lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
				if p.Method == "admin.report" && !p.Reply {
					bytes += p.Bytes
				}
				return 0, false
			})
			s.True(s.Status(s.a).Converged)
			lift()
			perNode[size] = bytes / (size - 1)
		}, nodes(size), settled)
	}
	require.InEpsilon(t, perNode[6], perNode[24], 0.1, fmt.Sprint(perNode))
}

func TestAStatusSendsTheRollAgainIfAnotherHasReplacedIt(t *testing.T) {
	play(t, func(s *story) {
		s.Status(s.a)
		s.delay(2*time.Second, func(p simnet.Packet) bool { return p.From == s.a.Addr && p.Method == "admin.report" && !p.Reply })
		s.drop(func(p simnet.Packet) bool {
			return p.From == s.b.Addr && p.To == s.a.Addr && p.Method == "admin.roll" && !p.Reply
		})
		other := s.Go(func() { s.False(s.statusOf(s.a, s.b).Up) })
		s.True(s.Status(s.a).Converged)
		other()
	})
}

func TestARollCallEndsOnceAnswersHaveStopped(t *testing.T) {
	t.Parallel()
	playSeed(t, *firstSeed, func(s *story) {
		s.Sleep(5 * time.Second)
		s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && p.Method == "admin.roll" })
		began, asked := s.World.Elapsed(), time.Duration(0)
		s.delay(0, func(p simnet.Packet) bool {
			if p.Method == "admin.report" && asked == 0 {
				asked = s.World.Elapsed()
			}
			return false
		})
		s.False(s.statusOf(s.b, s.a).Up)
		s.InDelta(census.PingTimeout, asked-began, float64(50*time.Millisecond), "the allowance for 24 nodes is 120 ms")
	}, nodes(24), settled)
}

func TestNodesCallTheActiveControllerIfTheyReachIt(t *testing.T) {
	play(t, func(s *story) {
		for range 3 {
			s.Control.Elect()
			s.Sleep(5 * time.Second)
			active := s.Status(s.b).Control.Active
			s.Net.Cut(s.a.Addr, active)
			s.Sleep(2 * time.Minute)
			called := map[string][]string{}
			s.delay(0, func(p simnet.Packet) bool {
				if p.Method == "control.beat" && !p.Reply && !slices.Contains(called[p.From], p.To) {
					called[p.From] = append(called[p.From], p.To)
				}
				return false
			})
			s.Sleep(2 * time.Minute)
			s.Equal([]string{active}, called[s.b.Addr])
			s.Len(called[s.a.Addr], 1)
			s.NotContains(called[s.a.Addr], active)
			s.heal()
		}
	})
}

func TestManyEmptyNodesTakeFewCensuses(t *testing.T) {
	t.Parallel()
	playSeed(t, *firstSeed, func(s *story) {
		s.save(s.a)
		empty := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h.Node.View.Zone(h.ID) == s.a.Node.View.Zone(s.a.ID) })
		for _, h := range empty {
			s.drop(fetches(h))
			h.Wipe()
		}
		for _, h := range empty {
			h.Start()
		}
		var looks int
		s.delay(0, func(p simnet.Packet) bool {
			if p.Method == "admin.report" && !p.Reply && p.To == s.a.Addr {
				looks++
			}
			return false
		})
		s.Sleep(3 * time.Second)
		s.Less(looks, 4*len(empty))
		s.unaided()
	}, nodes(24), settled)
}
