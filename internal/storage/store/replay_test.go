package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestReplayGivesWayToRepairButNotForLong(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Busy: func() bool { return true }})
		n.write(3)
		replayed := func() bool { return n.Replayed(extent.All, today, today) }

		n.start()
		w.sleep(time.Second)
		require.False(t, replayed())
		w.sleep(2 * time.Second)
		require.True(t, replayed())

		n.start()
		began := w.main.Uptime()
		n.checkWhole()
		require.Less(t, w.main.Uptime()-began, time.Second, "a reader ends the pause")
	})
}
