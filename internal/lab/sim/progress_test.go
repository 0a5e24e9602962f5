package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// addHistory backfills some more days, and waits until they lie in merged parts on their keepers.
func (s *spread) addHistory(days int) {
	for day := range days {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -10-day), s.Series...)))
	}
	s.Await("the days are handed over", func() bool {
		s.Sleep(5 * time.Second)
		return s.Status(s.a).BytesToMove == 0
	})
	s.awaitRest()
	s.compact(s.Hosts...)
	s.awaitRest()
}

func TestADrainCountsDown(t *testing.T) {
	playSpread(t, func(s *spread) {
		const seconds = 80
		s.addHistory(4)
		stored := s.statusOf(s.x, s.y).Bytes
		s.setBulkRate(stored / seconds)
		s.NoError(s.Drain(s.x.ID, false))
		s.Sleep(seconds / 5 * time.Second) // so the first status must have the right rate too
		seen := map[time.Duration]adminapi.Progress{}
		var done []int64
		for p := s.Status(s.y).Progress; p.BytesLeft > 0; p = s.Status(s.y).Progress {
			seen[s.World.Elapsed()], done = p, append(done, p.BytesDone)
			s.Sleep(time.Second)
		}
		s.Greater(len(seen), seconds/4)
		s.True(slices.IsSorted(done), "what is fetched never falls: %v", done)
		for at, p := range seen {
			left := (s.World.Elapsed() - at).Seconds()
			s.InDelta(left, p.ETASeconds, 0.3*left+5, "%+v", p) // the last parts wait for no throttle
		}
	}, partsOnly, func(s *sim.Settings) { s.Tuning.BlockBytes = 0 })
}
