package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/ingest"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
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

// slowDisks returns once control has found the hosts slow.
func (s *story) slowDisks(hosts ...*sim.Host) (cure func()) {
	var cures []func()
	for _, h := range hosts {
		cures = append(cures, h.SlowDisk())
	}
	for _, h := range hosts {
		s.Await("it is found slow", func() bool { return h.Node.Vitals.State() == health.Slow })
	}
	return func() {
		for _, cure := range cures {
			cure()
		}
	}
}

// lag delays all calls of some hosts, as a lack of CPU does, and has them write until they have noticed. Control hears nothing of it.
func (s *story) lag(hosts ...*sim.Host) (cure func()) {
	s.drop(func(p simnet.Packet) bool { return strings.HasPrefix(p.Method, "control.") })
	cure = s.delay(100*time.Millisecond, func(p simnet.Packet) bool {
		return p.Reply && slices.ContainsFunc(hosts, func(h *sim.Host) bool { return p.To == h.Addr })
	})
	s.Await("their calls are late", func() bool {
		for _, h := range hosts {
			s.save(h)
		}
		return !slices.ContainsFunc(hosts, func(h *sim.Host) bool { return h.Node.Endpoint.Congestion() < rpc.ShortOfCPU })
	})
	return cure
}

// keepWaiting has a host take over a second to save a write, and gives it time to act on that.
func (s *story) keepWaiting(h *sim.Host) {
	defer s.delay(time.Second, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })()
	s.NoError(s.Write(h, s.NewRows(s.World.Now(), s.Series[0])))
	s.Sleep(5 * time.Second)
}

func noEvictions(s *sim.Settings) { s.Policy.StandInAfter = time.Hour }

func TestAWeakNodeThatKeepsItsClientsWaitingSendsThemToOthers(t *testing.T) {
	t.Parallel()
	for name, weaken := range map[string]func(*story, ...*sim.Host) func(){"control finds it slow": (*story).slowDisks, "it lags": (*story).lag} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.keepWaiting(s.a)
				s.NoError(s.a.Node.NotServing(), "any node would have waited for those members")

				cure := weaken(s, s.a)
				s.NoError(s.a.Node.NotServing(), "its clients have not suffered")
				s.keepWaiting(s.a)
				s.ErrorContains(s.a.Node.NotServing(), "kept its clients waiting")
				s.save(s.a)

				cure()
				s.soon(time.Minute, "it takes clients again", func() bool { return s.a.Node.NotServing() == nil })
			}, nodes(6), settled, noEvictions)
		})
	}
}

func TestSlowNodesKeepTheirClientsIfTheyAreMany(t *testing.T) {
	play(t, func(s *story) {
		defer s.slowDisks(s.a, s.b)()
		s.Sleep(5 * time.Second) // for each to hear of the other
		s.keepWaiting(s.a)
		s.Equal(health.Slow, s.a.Node.Vitals.State())
		s.NoError(s.a.Node.NotServing())
	}, nodes(7), settled, noEvictions)
}

func TestAnOverloadThatSpreadsLeavesNodesForTheClients(t *testing.T) {
	play(t, func(s *story) {
		for i := range s.Hosts {
			s.lag(s.Hosts[i])
			s.Sleep(5 * time.Second)
			s.keepWaiting(s.Hosts[i])
			out := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h.Node.NotServing() == nil })
			s.LessOrEqual(2*len(out), len(s.Hosts))
		}
	}, nodes(6), settled, noEvictions)
}
