package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestDropDeletesOnlyCoveredRowsAndKeepsKnown(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		halves := extent.All.Split(2)
		n.write(2)
		n.flush()
		n.write(1)
		n.flush()
		losses := n.Losses()
		// The first part has write 2 as well, so it loses nothing in the upper half.
		confirmed := ids(1, 3).Clip(halves[0]).Union(ids(1, 1))
		require.NoError(t, n.Drop(ctx, extent.ByDay{}.With(today, confirmed)))
		require.Greater(t, n.Losses(), losses)

		for range 2 {
			requireExtent(t, ids(1, 3), n.cell(today).Known.Extent)
			requireExtent(t, ids(1, 3).Clip(halves[1]), n.cell(today).Held)
			n.checkHonest()
			n.restartSealed()
		}
	})
}
