package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

func TestACheckpointOfTheIndexWaitsForARepairToEnd(t *testing.T) {
	simulate(t, 1, func(w *world) {
		const edits, editBytes = 20, 64 << 10
		budget := pace.New(pace.Config{Runtime: w.main})
		n := w.started(store.Config{Budget: budget})
		indexBytes := func() int64 {
			entries, err := n.cfg.Dir.List()
			require.NoError(t, err)
			return entries[slices.IndexFunc(entries, func(e disk.Entry) bool { return e.Name == index.FileName })].Size
		}
		budget.For(ctx, pace.TwoCopies)
		for range edits {
			require.NoError(t, n.SetMeta(ctx, make([]byte, editBytes)))
		}
		require.Greater(t, indexBytes(), int64(edits*editBytes))
		w.sleep(time.Minute)
		require.NoError(t, n.SetMeta(ctx, nil))
		require.Less(t, indexBytes(), int64(2*editBytes))
	})
}
