package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestADoubtCoversGroupsAndLimitsPastTheRetention(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		loseEverything(w.nodes[0])
		loseEverything(w.nodes[1])
		r, old := w.first(), w.horizon()+5
		loss := quorum.Loss{MinTime: old.Start(), MaxTime: old.End()}
		call(w, wire.Accept, wire.AcceptRequest{Losses: []wire.Acceptance{{Shard: r.Ref(), Doubt: r.Doubts[0].ID, Loss: loss}}})
		w.run(w.nodes...)
		w.cfg.PurgeAfter = time.Minute
		w.restartWith(30*day, true)
		w.sleep(3 * time.Minute)
		require.Equal(t, old+1, w.purgeLine())
		require.Len(t, w.first().Losses, 1)
		require.Equal(t, extent.Periods{quorum.Lasting}, w.first().Losses[0].Warns())
	})
}
