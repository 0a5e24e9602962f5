package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// dropLarge loses the messages over one packet that the selected links carry, as a wrong MTU does.
func (s *story) dropLarge(onLink func(simnet.Packet) bool) (lift func()) {
	return s.drop(func(p simnet.Packet) bool { return p.Bytes > 1500 && onLink(p) })
}

func TestANodeThatPassesOnlySmallPacketsStopsServing(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"in", "out"} {
		t.Run(way, func(t *testing.T) {
			play(t, func(s *story) {
				stop := s.StartClients()
				lift := s.dropLarge(func(p simnet.Packet) bool {
					return way == "in" && p.To == s.a.Addr || way == "out" && p.From == s.a.Addr
				})
				for began := s.World.Elapsed(); s.a.Node.NotServing() == nil; s.Sleep(time.Second) {
					s.Less(s.World.Elapsed()-began, time.Minute, "it still says that it serves")
				}
				s.awaitEviction(s.a)
				stop()
				for range 60 {
					s.Sleep(time.Second)
					s.Error(s.a.Node.NotServing())
					s.Error(s.a.Node.Unready())
					s.NoError(s.b.Node.NotServing())
				}
				lift()
				s.awaitReturn(s.a)
				s.unaided()
				s.soon(time.Minute, "it serves again", func() bool { return s.a.Node.NotServing() == nil })
			}, nodes(6), settled)
		})
	}
}

func TestAFleetThatPassesOnlySmallPacketsLeavesItsLoadBalancerNodes(t *testing.T) {
	play(t, func(s *story) {
		stop := s.StartClients()
		lift := s.dropLarge(func(simnet.Packet) bool { return true })
		s.Sleep(time.Minute)
		for range 30 {
			s.Sleep(time.Second)
			for _, h := range s.Hosts {
				s.NoError(h.Node.NotServing())
			}
		}
		lift()
		stop()
	}, nodes(6), settled)
}

// A link that loses packets delivers every message, and stalls on many. Pings, which are one packet, mostly pass.
func TestANodeWithALossyLinkIsEvicted(t *testing.T) {
	play(t, func(s *story) {
		stop := s.StartClients()
		lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if (p.To == s.a.Addr || p.From == s.a.Addr) && s.World.Chance(min(0.1*float64(1+p.Bytes/1500), 1)) {
				return 250 * time.Millisecond, false
			}
			return 0, false
		})
		s.soon(time.Minute, "it stops serving", func() bool { return s.a.Node.NotServing() != nil })
		s.awaitEviction(s.a)
		stop()
		s.Equal("slow", s.statusOf(s.a, s.b).Health)
		lift()
		s.awaitReturn(s.a)
	}, nodes(6), settled)
}

// The link to its peers goes bad as the node is dealt its share. It then reaches no source, and so cannot tell what it has to copy.
func TestAReceiverWithABadLinkLosesItsShareWithinSeconds(t *testing.T) {
	playSpread(t, func(s *spread) {
		zone, _ := s.zoneOf(s.x)
		zone = slices.DeleteFunc(zone, func(h *sim.Host) bool { return h == s.x })
		s.x.Kill()
		lift := s.drop(func(p simnet.Packet) bool {
			return p.To == zone[0].Addr && (p.Bytes > 1500 || p.Reply) && !strings.HasPrefix(p.Method, "control.") && !s.keepsShelves(s.x)
		})
		s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
		s.soon(25*time.Second, "the zone has its copy again", func() bool { return s.restoredBy(zone) })
		lift()
		s.x.Start()
	})
}
