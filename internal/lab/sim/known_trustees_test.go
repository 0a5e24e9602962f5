package sim_test

import (
	"testing"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownDrainedNodesNeedNotKeepTheLimits(t *testing.T) {
	knownbug.Fails(t, "stopped-nodes-block-limits", "must keep a copy of it", func(t *testing.T) {
		play(t, func(s *story) {
			limits := s.StartLimits()
			members, others := s.byLimits()
			for _, h := range others {
				s.NoError(s.Drain(h.ID, false))
			}
			s.Converge()
			for _, h := range others {
				h.Kill()
			}
			s.NoError(limits.Set(members[0]))
		}, nodes(9))
	})
}
