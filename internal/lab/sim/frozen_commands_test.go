package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// The holder answers everything else, as it does while its disk hangs only on reads.
func TestABackupGoesOnBesideAHolderWhoseReadsHang(t *testing.T) {
	play(t, func(s *story) {
		for days := range 30 {
			s.saveAged(time.Duration(days) * oneDay)
		}
		s.Converge()
		var asked int
		s.delay(time.Hour, func(p simnet.Packet) bool {
			hangs := p.To == s.c.Addr && p.Method == "backup.read"
			if hangs {
				asked++
			}
			return hangs
		})
		began := s.World.Elapsed()
		s.backUp(s.a, s.NewPlace(), place.Whole)
		s.Positive(asked)
		s.Less(s.World.Elapsed()-began, 20*time.Second, "the backup waits for the holder")
	})
}

func TestAJobEndsIfItsNodeFallsSilent(t *testing.T) {
	play(t, func(s *story) {
		s.delay(time.Hour, func(p simnet.Packet) bool { return p.To == s.c.Addr && calls(s.a, "admin.")(p) })
		began := s.World.Elapsed()
		s.ErrorContains(s.a.Do(func(ctx context.Context, n *node.Node) error {
			return errorOf(n.Admin.Run(context.WithoutCancel(ctx), adminapi.Scrub, s.c.ID))
		}), "stopped answering")
		s.Less(s.World.Elapsed()-began, 2*time.Minute)
	})
}
