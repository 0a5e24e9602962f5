package sim_test

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// The disk has flushed nothing, so its index lists no part by which to know its bucket.
func TestSalvageRefusesAnUnlabelledBucketThatNothingTiesToTheCluster(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		lost := s.loseDisks(s.a)[s.a]
		lost.Delete(sim.BucketDir, owner.BucketFile)
		foreign := part.Name(parttest.Day, 1)
		lost.Put(sim.BucketDir, foreign, parttest.Write(t, parttest.Workload(5, 0, 5), 0))
		_, err := s.Salvage(s.b, lost)
		s.ErrorIs(err, salvage.ErrStranger)
		lost.Delete(sim.BucketDir, foreign)
		s.salvage(lost)
	})
}
