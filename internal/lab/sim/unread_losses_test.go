package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestALossKeepsOnlyTheUnreadPartsOfItsDay(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
		s.Sleep(time.Second)
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		lost := earliest(s.a)
		rotAll(s.Hosts...)
		s.Converge()
		s.NotEmpty(s.Holes(s.c).Accepted)

		s.saveParts(1, s.Hosts...)
		today := slices.MaxFunc(s.a.Parts(), func(x, y sim.PartFile) int { return int(x.MinTime - y.MinTime) })
		s.obliterate(s.a, today)
		s.a.AwaitServing()
		s.Contains(s.a.Node.Store.Unread(), today.Name)
		s.Converge()
		s.Sleep(sim.Deadline)
		s.NotContains(s.a.Node.Store.Unread(), today.Name, "the unread part stays")
		s.Contains(s.a.Node.Store.Unread(), lost.Name)
	}, partsOnly)
}
