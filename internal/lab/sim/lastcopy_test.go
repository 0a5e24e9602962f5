package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// Zone 2 has one node. It is away for so long that its rows go to the other two zones, and then cannot get them back.
func TestAFormerHolderKeepsTheOnlyCopyInItsZone(t *testing.T) {
	for name, age := range map[string]time.Duration{"of an open day": 0, "of a closed day": 5 * oneDay} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveAged(age)
				s.Converge()
				lone := s.Hosts[2]
				had := lone.Node.Store.Held(extent.All, extent.MinDay, extent.MaxDay)
				s.NotEmpty(had)
				lone.Stop()
				s.Sleep(3 * time.Minute)
				s.False(s.seated(lone))

				// Control does not count it as live, and so gives it nothing.
				s.drop(calls(lone, "control.beat"))
				lone.AwaitServing()
				s.Sleep(3 * time.Minute)
				s.False(s.seated(lone))
				s.Empty(had.Subtract(lone.Node.Store.Held(extent.All, extent.MinDay, extent.MaxDay)))
				s.unaided()
			}, nodes(5), func(s *sim.Settings) { s.Policy.ReplaceAfter = time.Minute })
		})
	}
}

func TestAZoneCanBeDrainedAway(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(0)
		s.saveAged(5 * oneDay)
		lone := s.Hosts[2]
		s.NoError(s.Drain(lone.ID, false))
		s.Await("it holds nothing", func() bool { return held(lone) == 0 })
	}, nodes(5))
}
