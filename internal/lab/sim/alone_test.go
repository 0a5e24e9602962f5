package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestANodeThatIsUnreadyForReachingNoPeerIsNotHealthy(t *testing.T) {
	play(t, func(s *story) {
		s.a.Isolate()
		s.Await("the node is unready", func() bool { return s.a.Node.Unready() != nil })
		s.Equal(health.Unreachable, s.a.Node.Vitals.State())
	}, nodes(12))
}

// In a large fleet, all the nodes that one watches may be in the zone that is lost.
func TestANodeStaysReadyWhileItReachesAnyPeer(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(10 * time.Second)
		left := s.outsiders()[:2]
		lost := s.allBut(left...)
		for _, h := range lost {
			h.Kill()
		}
		for range 300 {
			s.Sleep(100 * time.Millisecond)
			for _, h := range left {
				s.NoError(h.Node.Unready())
			}
		}
		left[1].Kill()
		s.Await("the last node is unready", func() bool { return left[0].Node.Unready() != nil })
		s.startAll(append([]*sim.Host{left[1]}, lost...)...)
	}, nodes(20))
}
