package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestTwoControlsAtTheSameAddressesDoNotTakeTurns(t *testing.T) {
	for name, strays := range map[string]int{"all nodes reach both": 0, "two nodes reach only the old one": 2} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.Sleep(time.Minute)
				old := s.ReplaceTwoControlsInPlace()
				s.part(old, s.Hosts...)
				s.Sleep(30 * time.Second)
				s.heal()
				s.part(s.Control, s.Hosts...) // for long enough that the old machines hear of their successors
				s.Sleep(12 * time.Second)
				s.heal()
				s.part(old, s.Hosts[strays:]...)
				s.Sleep(10 * time.Second)
				s.heal()
				s.part(s.Control, s.Hosts[:strays]...)
				for range 60 {
					s.Sleep(2 * time.Second)
					s.Equal(1, slices.IndexFunc([]*sim.ControlPlane{old, s.Control}, (*sim.ControlPlane).Active))
				}
			}, nodes(6))
		})
	}
}
