package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// In these stories one replica stays away, and the two that reach each other must converge without it (P5).

func TestTwoMembersConvergeWhileTheThirdStaysAway(t *testing.T) {
	for name, befall := range map[string]func(*sim.Host){
		"the second only missed writes": func(*sim.Host) {},
		"it has restarted":              (*sim.Host).Kill,
		"it has rebooted":               (*sim.Host).PowerCut,
		"it has lost its disk":          (*sim.Host).Wipe,
		"it has lost its disk and seal": func(h *sim.Host) { h.Wipe(); h.PowerCut() },
	} {
		for size, fleet := range map[string]setting{"with no stand-in": nodes(3), "with one to stand in": nodes(4)} {
			t.Run(name+", "+size, func(t *testing.T) {
				play(t, func(s *story) {
					s.save(s.a)
					lift := s.drop(calls(s.c, "repair."))
					s.saveOnTwo()
					s.Sleep(5 * time.Second) // for the queues to give up
					s.False(holdsAll(s.c, s.a))
					s.b.Kill()
					befall(s.c)
					lift()
					s.Net.Heal()
					s.ConvergeWithout(s.b)
					s.True(holdsAll(s.c, s.a))
					s.unaided()
				}, fleet)
			})
		}
	}
}

func TestTwoMembersConvergeWhileTheThirdAndControlStayAway(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.saveOnTwo()
		s.Sleep(time.Minute)
		s.Net.Heal()
		s.b.Isolate()
		s.ConvergeWithout(s.b)
		s.True(holdsAll(s.c, s.a))
		s.Control.Start()
	})
}

func TestTwoKeepersConvergeWhileTheThirdStaysAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.x.Kill()
		s.y.Wipe()
		s.saveLate(s.a)
		s.ConvergeWithout(s.x)
		second := s.y
		if !s.shelf().Keeps(s.y.ID) { // a wiped node's shelves are dealt to its whole zone
			second = s.b
		}
		s.True(s.shelf().Keeps(second.ID) && s.shelf().Keeps(s.z.ID))
		s.NotEmpty(closedRows(second))
		s.Equal(closedRows(s.z), closedRows(second))
	})
}
