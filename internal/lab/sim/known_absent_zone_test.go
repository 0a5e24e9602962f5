package sim_test

import (
	"slices"
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// cutThePowerWithoutAZone loses c's zone, then control and all but a and b, and then the power. It starts the other two zones again, and returns them.
// With putBack, the lost zone has come back meanwhile to hear of a write, and a and b are put back to before that.
// Outside that zone both histories leave the same bytes, so only one can end well. See journal/bugs/rollbacks-that-an-absent-zone-heard.md.
func (s *story) cutThePowerWithoutAZone(putBack bool) (left []*sim.Host) {
	s.save(s.a)
	var lost []*sim.Host
	for _, h := range s.Hosts {
		if s.a.Node.View.Zone(h.ID) == s.a.Node.View.Zone(s.c.ID) {
			lost = append(lost, h)
		} else {
			left = append(left, h)
		}
	}
	for _, h := range lost {
		h.PowerCut()
	}
	s.Sleep(5 * time.Minute)
	s.Control.Kill()
	for _, h := range slices.DeleteFunc(slices.Clone(left), func(h *sim.Host) bool { return h == s.a || h == s.b }) {
		h.Kill()
	}
	imageA, imageB := s.a.Disk.Durable(), s.b.Disk.Durable()
	if putBack {
		s.startAll(lost...)
		s.Sleep(10 * time.Second)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
		s.Sleep(3 * time.Second)
		s.a.RollBack(imageA)
		s.b.RollBack(imageB)
	}
	s.cutPower()
	s.Control.Start()
	s.startAll(left...)
	s.Sleep(time.Minute)
	return left
}

func TestRule9APowerCutWithoutAZoneNeedsNoOperatorThoughControlWentFirst(t *testing.T) {
	play(t, func(s *story) { s.whole(s.cutThePowerWithoutAZone(false)...) }, nodes(6), manyShards)
}

func TestKnownTwoRollbacksThatOnlyAnAbsentZoneHasHeardOfGiveNoShortAnswer(t *testing.T) {
	knownbug.Fails(t, "rollbacks-that-an-absent-zone-heard", "would both vouch", func(t *testing.T) {
		play(t, func(s *story) { s.refused(s.cutThePowerWithoutAZone(true)...) }, nodes(6), manyShards)
	})
}
