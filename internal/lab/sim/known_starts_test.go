package sim_test

import (
	"testing"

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
