package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAHoleIsNarrowThoughOnlyKeepersKnewOfItsWrites(t *testing.T) {
	knownbug.Fails(t, "gap-a-day-wide", "the hole is too wide", func(t *testing.T) {
		playShelved(t, func(s *shelved) {
			s.handOver()
			s.wipeTogether(s.a, s.b, s.c)
			s.Sleep(10 * time.Second)
			s.loseEveryPart()
			s.Sleep(10 * time.Second)
			holes := s.Holes(s.a).Holes
			s.NotEmpty(holes)
			for _, h := range holes {
				s.LessOrEqual(h.To.Sub(h.From), 30*time.Minute, "the hole is too wide")
			}
		}, noSeals)
	})
}
