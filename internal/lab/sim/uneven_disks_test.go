package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// slowEvery has every nth sync of a host take 400 ms.
func slowEvery(n int, h *sim.Host) (cure func()) {
	var syncs int
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Sync {
			if syncs++; syncs%n == 0 {
				sched.Sleep(context.Background(), h.Process, 400*time.Millisecond)
			}
		}
		return nil
	})
	return func() { h.Disk.SetHook(nil) }
}

func TestANodeWhoseEverySecondSyncIsSlowIsEvicted(t *testing.T) {
	play(t, func(s *story) {
		stop := s.StartClients()
		defer slowEvery(2, s.a)()
		s.awaitEviction(s.a)
		stop()
		s.Sleep(time.Minute)
		s.Zero(s.seats(s.a))
	}, nodes(6), settled)
}

func TestARareSlowSyncEvictsNobody(t *testing.T) {
	play(t, func(s *story) {
		defer slowEvery(20, s.a)()
		before := s.Table()
		for range 200 {
			s.save(s.b)
			s.Sleep(200 * time.Millisecond)
		}
		s.Equal(before, s.Table())
	}, nodes(6), settled)
}
