package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestAStartIsNotReadyIfS3ListsItsPartsAndGivesNone(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		for _, p := range s.a.Parts() {
			p.RotFooter()
		}
		lift := s.drop(fetches(s.a))
		cure := s.a.LoseBucket(sim.SilentOnParts)
		for range 6 {
			s.staysUnready(s.a)
		}
		cure()
		s.Sleep(time.Minute)
		s.staysUnready(s.a)
		lift()
		s.readyWithThreeCopies(s.a)
	}, onS3, partsOnly, idleCompactor)
}

func TestASiteThatRestartsWhileS3GivesNoPartServes(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.loseBuckets(sim.SilentOnParts, s.Hosts...)
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		for _, h := range s.Hosts {
			h.Start()
		}
		s.serveUnready(time.Minute, s.Hosts...)
		s.staysUnready(s.a)
		s.heal()
		s.readyAgain(s.a)
	}, onS3, partsOnly, idleCompactor)
}
