package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// restartIntoStalledReplay restarts some hosts together, and holds up their replays until the result is called.
func (s *story) restartIntoStalledReplay(hosts ...*sim.Host) (resume func()) {
	stalled := true
	for _, h := range hosts {
		h.Stop()
	}
	for _, h := range hosts {
		h.Disk.SetFaults(simdisk.Faults{Latency: 5 * time.Millisecond})
		h.Disk.SetHook(func(op simdisk.Op) error {
			for stalled && h.Serving() && op.Kind == simdisk.Read && strings.Contains(op.Name, ".log") {
				s.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		h.Start()
	}
	for _, h := range hosts {
		s.Await(h.Addr+" is proven", func() bool { return h.Serving() && s.proven(h) })
	}
	return func() { stalled = false }
}

func (s *story) whyNotStop(h *sim.Host) string { return strings.Join(s.okToStop(h, h).Reasons, "; ") }

// The restarted node has every row on its disk, but with a partner gone each read would wait for its log.
func TestARolloutWaitsForANodeThatIsReplaying(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		resume := s.restartIntoStalledReplay(s.c)
		s.Sleep(10 * time.Second)
		s.False(replayed(s.c))
		s.Contains(s.whyNotStop(s.a), string(s.c.ID)+" is still replaying its log")
		s.ErrorContains(s.c.Node.Unready(), "replaying its log")
		s.ErrorContains(s.c.Node.NotServing(), "replaying its log")
		s.Empty(s.whyNotStop(s.c), "it may go again itself")

		resume()
		s.soon(10*time.Second, "an idle node is warm", func() bool { return ready(s.c) && s.whyNotStop(s.a) == "" })
		s.NoError(s.c.Node.NotServing())
	})
}

func TestARolloutWaitsForANodeThatLacksItsLabelFiles(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.c.Wipe()
		lift := s.delay(6*time.Second, calls(s.c, "labels."))
		s.c.AwaitServing()
		s.Sleep(5 * time.Second)
		s.True(holdsAll(s.c, s.a))
		s.Contains(s.whyNotStop(s.a), string(s.c.ID)+" is still warming up")

		lift()
		s.soon(10*time.Second, "it is warm", func() bool { return s.whyNotStop(s.a) == "" })
	}, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 1000 })
}

// Where readiness also decides who gets clients, nobody would take writes until the first replay had ended.
func TestNodesThatStartTogetherAreReadyWhileTheyReplay(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		resume := s.restartIntoStalledReplay(s.Hosts...)
		defer resume()
		for _, h := range s.Hosts {
			s.soon(10*time.Second, h.Addr+" is ready", func() bool { return ready(h) })
			s.False(replayed(h))
			s.NoError(h.Node.NotServing())
		}
		s.Contains(s.whyNotStop(s.a), "is still replaying its log")
	})
}
