package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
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
