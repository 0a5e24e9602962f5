package sim_test

import (
	"slices"
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestKnownAPurgeThatIsConfirmedAgainCostsNoOtherRows(t *testing.T) {
	knownbug.Fails(t, "denied-purge-discards-the-last-copy", "a purge that the cluster has not kept", func(t *testing.T) {
		play(t, func(s *story) {
			s.saveParts(1, s.Hosts...)
			s.c.Kill()
			s.saveParts(1, s.a, s.b)
			s.DeleteMarker()
			s.Error(s.CleanSeries(s.a, s.Series[0].Tenant), "c cannot show that it has erased them")
			s.Sleep(time.Minute)

			s.cutPower()
			s.b.Wipe()
			s.loseControl()
			s.startAll(s.Hosts...)
			s.Sleep(time.Minute)
			s.confirm(false)
			s.Sleep(time.Minute)
			s.Empty(s.Holes(s.a).Holes)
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
