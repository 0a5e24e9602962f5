package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

func TestAReplayThatAReadWaitsForDoesNotGiveWay(t *testing.T) {
	play(t, func(s *story) {
		const writes = 2000
		for range writes {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
		}
		s.a.Kill()
		s.a.AwaitServing()
		replayed := func() bool { return s.a.Node.Store.Replayed(extent.All, extent.MinDay, extent.MaxDay) }
		s.False(replayed())
		before := s.a.Process.GaveWay()
		s.NoError(s.a.Do(func(_ context.Context, n *node.Node) error {
			n.Store.Snapshot(extent.All, extent.MinDay, extent.MaxDay).Close()
			return nil
		}))
		s.True(replayed())
		s.Less(s.a.Process.GaveWay()-before, writes/2)
	}, busy, func(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour })
}
