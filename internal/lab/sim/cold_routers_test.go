package sim_test

import (
	"context"
	"testing"
	"time"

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
