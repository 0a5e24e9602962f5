package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func TestKnownARestartedStandInLeavesATwentiethOfItsDiskFree(t *testing.T) {
	knownbug.Fails(t, "restarted-stand-in-passes-the-floor", "it has copied past the floor", func(t *testing.T) {
		playSeed(t, 1, func(s *story) {
			s.saveParts(100, s.a, s.b, s.c)
			standIn, older := s.outsiders()[0], s.b.Node.Store.Stats().Bytes
			s.a.Stop()
			s.Sleep(4 * time.Minute)
			standIn.Disk.Put("other", "program", make([]byte, 32<<20))
			standIn.Disk.SetFaults(simdisk.Faults{Capacity: (standIn.Disk.Used() + older/4) * 100 / 95})
			s.Sleep(5 * time.Minute)
			s.NotZero(held(standIn))
			s.Less(standIn.Node.Store.Stats().Bytes, older/2)
			standIn.Stop()
			standIn.AwaitServing()
			s.Sleep(time.Minute)
			s.Less(standIn.Node.Store.Stats().Bytes, older/2, "it has copied past the floor")
		}, nodes(4), partsOnly, idleCompactor, waitedForLong)
	})
}
