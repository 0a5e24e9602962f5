package sim_test

import (
	"slices"
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestKnownAnUndonePurgeIsMadeGoodInAPartWithALastCopy(t *testing.T) {
	knownbug.Fails(t, "undone-purge-on-an-old-disk", `three copies, but only \[n\d\] have .*leaked@`, func(t *testing.T) {
		play(t, func(s *story) {
			s.NoError(s.UndoSeries(s.takeBackAPurge(true)))
			s.unaided()
		}, partsOnly, func(s *sim.Settings) { s.SeriesDeletions = true })
	})
}

func TestKnownAPowerCutHealsBesideTwoNodesThatWereReplaced(t *testing.T) {
	knownbug.Fails(t, "power-cut-waits-for-dead-nodes", "has yet to check its data", func(t *testing.T) {
		play(t, func(s *story) {
			s.save(s.a)
			dead := []*sim.Host{s.zoneMate(s.a), s.zoneMate(s.b)}
			for _, h := range dead {
				h.PowerCut()
				s.Sleep(10 * time.Minute)
			}
			s.True(s.Status(s.a).ThreeCopies)
			left := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return slices.Contains(dead, h) })
			s.cutPower()
			s.Control.Start()
			s.startAll(left...)
			s.Sleep(10 * time.Minute)
			s.whole(left...)
		}, nodes(6))
	})
}
