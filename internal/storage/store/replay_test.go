package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

func TestReplayGivesWayToRepairButNotForLong(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Budget: pace.New(pace.Config{Runtime: w.main})})
		n.write(300)
		replayed := func() bool { return n.Replayed(extent.All, today, today) }
		startRepairing := func() {
			n.cfg.Budget.For(ctx, pace.TwoCopies)
			n.start()
		}

		startRepairing()
		w.sleep(time.Second)
		require.False(t, replayed())
		w.sleep(2 * time.Second)
		require.True(t, replayed())

		w.sleep(time.Minute)
		startRepairing()
		began := w.main.Uptime()
		n.checkWhole()
		require.Less(t, w.main.Uptime()-began, time.Second, "a reader ends the pause")
	})
}
