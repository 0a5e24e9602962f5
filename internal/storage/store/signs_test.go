package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestReleasedWritesDoNotMakeADiskLookOld(t *testing.T) {
	for name, end := range map[string]func(*node){
		"killed at once": nil,
		"killed later":   func(n *node) { n.sleep(2 * time.Minute) },
		"stopped":        func(n *node) { _, _ = n.Close(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				n.flushed(2)
				for _, keys := range extent.All.Split(2) {
					require.NoError(t, n.Release(ctx, keys, []store.Cell{n.cell(today)}))
				}
				if end != nil {
					end(n)
				}
				require.NoError(t, n.tryOpen())
				require.False(t, n.BehindSeal(extent.Ranges{extent.All}))
				require.NoError(t, n.tryBegin(true))
				require.True(t, end == nil || n.cell(today).Known.Extent.IsEmpty(), "the released writes are known again")
			})
		})
	}
}
