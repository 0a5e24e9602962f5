package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func TestKnownTwoRollbacksToATimeWhenControlWasDownAreNoticed(t *testing.T) {
	knownbug.Fails(t, "slight-rollbacks-go-unnoticed", "would both vouch", func(t *testing.T) {
		playSeed(t, 1, func(s *story) {
			s.save(s.a)
			s.Sleep(time.Minute)
			s.Control.Kill()
			s.c.Kill()
			imageA, imageB := s.a.Disk.Durable(), s.b.Disk.Durable()
			s.save(s.a)
			s.a.RollBack(imageA)
			s.b.RollBack(imageB)
			s.a.PowerCut()
			s.b.PowerCut()
			s.Control.Start()
			s.startAll(s.Hosts...)
			s.Sleep(time.Minute)
		})
	})
}

func TestKnownAStandInSoonHasTheOlderRows(t *testing.T) {
	knownbug.Fails(t, "stand-in-copies-no-older-rows", "the stand-in lacks rows", func(t *testing.T) {
		playSeed(t, 1, func(s *story) {
			s.saveParts(1, s.a, s.b, s.c)
			s.a.Stop()
			s.Sleep(sim.Deadline + time.Minute)
			standIn := s.allBut(s.a, s.b, s.c)[0]
			s.True(s.proven(standIn))
			s.True(holdsAll(standIn, s.b), "the stand-in lacks rows")
		}, nodes(4), partsOnly, func(s *sim.Settings) { s.Policy.ReplaceAfter = 3 * time.Hour })
	})
}

func TestKnownANodeThatTakesWritesAlsoRepairs(t *testing.T) {
	knownbug.Fails(t, "repair-stops-before-writes", "the nearly full node lacks rows", func(t *testing.T) {
		playSeed(t, 1, func(s *story) {
			s.c.Kill()
			s.saveParts(1, s.a, s.b)
			s.c.Disk.Put("other", "program", make([]byte, 32<<20))
			s.c.Disk.SetFaults(simdisk.Faults{Capacity: s.c.Disk.Used() * 101 / 100})
			s.c.AwaitServing()
			s.Sleep(sim.Deadline)
			s.save(s.a)
			s.NotZero(held(s.c))
			s.True(holdsAll(s.c, s.a), "the nearly full node lacks rows")
		}, partsOnly)
	})
}
