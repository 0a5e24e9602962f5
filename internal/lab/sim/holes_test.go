package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// The keepers ask each other for the rows they have lost. A question is no sign that the rows are on their way.
func TestH9AHoleIsListedWhileKeepersAskInVain(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.delay(20*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "repair.offer" && !p.Reply })
		s.loseEveryPart()
		for range 50 {
			s.NotEmpty(s.Holes(s.a).Holes)
		}
	})
}
