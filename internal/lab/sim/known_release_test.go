package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func TestKnownAReleaseThatWaitedForAFlushAsksAgain(t *testing.T) {
	knownbug.Fails(t, "slow-release-deletes-last-copy", "the last copy was deleted", func(t *testing.T) {
		playSeed(t, 1, func(s *story) {
			joiner := s.outsiders()[0]
			s.saveParts(1, s.a, s.b, s.c)
			s.save(s.a)
			cure := s.a.HangCalls(func(op simdisk.Op) bool { return op.Dir == "bucket" && op.Kind == simdisk.Rename })
			s.Go(func() { _ = s.a.Flush() })
			s.NoError(s.Drain(s.a.ID, false))
			s.Await("a has left", func() bool { return !s.seated(s.a) && s.proven(joiner) })
			s.Sleep(5 * time.Second) // in which the members confirm

			for _, h := range []*sim.Host{s.b, s.c, joiner} {
				h.Kill()
			}
			s.Sleep(20 * time.Second)
			s.Positive(held(s.a))
			cure()
			s.Sleep(10 * time.Second)
			s.Positive(held(s.a), "the last copy was deleted, for all that its node could tell")
		}, nodes(4), partsOnly, idleCompactor)
	})
}
