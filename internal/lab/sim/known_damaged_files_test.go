package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestKnownADamagedFileKeepsNoDeletedTenant(t *testing.T) {
	knownbug.Fails(t, "purged-rows-stay-in-a-damaged-file", `may still have in \S+\.part`, func(t *testing.T) {
		play(t, func(s *story) {
			s.saveParts(1, s.Hosts...)
			for _, h := range s.Hosts {
				h.Parts()[0].RotFooter()
				h.Kill()
				h.AwaitServing()
			}
			s.Sleep(5 * time.Minute)
			s.acceptEverything()
			s.NoError(s.SetRetention(sim.Doomed, 0)) // no node can read its name any more
			s.NoError(s.DeleteTenant(deleteNow))
			s.Sleep(2 * sim.Deadline)
			s.NotContains(s.warnings(), "may still have")
		}, namesakes, oneControl, partsOnly)
	})
}
