package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/ingest"
)

// shedWhileAReadWaits sends a host writes that each take as long as a large tenant's, while a read
// waits there for a replay that is held up. It returns how many were refused.
func (s *story) shedWhileAReadWaits(h *sim.Host) (shed int) {
	defer s.delay(200*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })()
	defer s.Go(func() {
		s.NoError(h.Do(func(_ context.Context, n *node.Node) error {
			n.Store.Snapshot(extent.All, extent.MinDay, extent.MaxDay).Close()
			return nil
		}))
	})()
	for _, o := range s.offer(240, time.Second/60, func(int) error { return s.Write(h, s.NewRows(s.World.Now(), s.Series[0])) }) {
		if o.err != nil {
			s.ErrorIs(o.err, ingest.ErrOverloaded)
			shed++
		}
	}
	s.False(replayed(h))
	return shed
}

func TestAStandInThatAReadWakesRefusesNoWrite(t *testing.T) {
	play(t, func(s *story) {
		standIn := s.seatStandIn()
		held := true
		defer func() { held = false }()
		standIn.Disk.SetHook(func(op simdisk.Op) error {
			for held && op.Kind == simdisk.Read {
				s.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		s.Zero(s.shedWhileAReadWaits(standIn))
	}, nodes(4), lateFlushes)
}

func TestAStartHoldsWritesBackForItsReplayOnlyIfItsPartnersAreColdToo(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		s.Sleep(10 * time.Second) // for all to be warm
		resume := s.restartIntoStalledReplay(s.a)
		s.Zero(s.shedWhileAReadWaits(s.a))
		resume()
		defer s.restartIntoStalledReplay(s.a, s.b, s.c)()
		s.Positive(s.shedWhileAReadWaits(s.a))
	}, lateFlushes)
}

// slowToAnswer delays a host's messages, and waits until control has found it slow.
func (s *story) slowToAnswer(hosts ...*sim.Host) (cure func()) {
	cure = s.delay(150*time.Millisecond, func(p simnet.Packet) bool {
		return slices.ContainsFunc(hosts, func(h *sim.Host) bool { return p.From == h.Addr || p.To == h.Addr })
	})
	for _, h := range hosts {
		s.Await("it is found slow", func() bool { return h.Node.Vitals.State() == health.Slow })
	}
	return cure
}

// keepWaiting has a host take over a second to save a write.
func (s *story) keepWaiting(h *sim.Host) {
	defer s.delay(time.Second, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })()
	s.NoError(s.Write(h, s.NewRows(s.World.Now(), s.Series[0])))
}

func noEvictions(s *sim.Settings) { s.Policy.StandInAfter = time.Hour }

func TestASlowNodeThatKeepsItsClientsWaitingSendsThemToOthers(t *testing.T) {
	play(t, func(s *story) {
		s.keepWaiting(s.a)
		s.NoError(s.a.Node.NotServing(), "any node would have waited for those members")
		s.Sleep(10 * time.Second)

		cure := s.slowToAnswer(s.a)
		s.NoError(s.a.Node.NotServing(), "its clients have not suffered")
		s.keepWaiting(s.a)
		s.Sleep(10 * time.Second) // in which it has none
		s.ErrorContains(s.a.Node.NotServing(), "kept its clients waiting")
		s.save(s.a)

		cure()
		s.soon(15*time.Second, "it takes clients again", func() bool { return s.a.Node.NotServing() == nil })
		s.slowToAnswer(s.a)
		s.NoError(s.a.Node.NotServing())
	}, nodes(6), settled, noEvictions)
}

func TestSlowNodesKeepTheirClientsIfTheyAreMany(t *testing.T) {
	play(t, func(s *story) {
		s.slowToAnswer(s.a, s.b)
		s.Sleep(5 * time.Second) // for each to hear of the other
		s.keepWaiting(s.a)
		s.Equal(health.Slow, s.a.Node.Vitals.State())
		s.NoError(s.a.Node.NotServing())
	}, nodes(7), settled, noEvictions)
}
