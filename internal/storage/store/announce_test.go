package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAFlushIsAnnouncedBeforeItsPartsAreRead(t *testing.T) {
	for name, blockBytes := range map[string]int64{"beside its parts": 8, "after them": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				var told []store.Flush
				var parts func() []store.PartStatus
				n := w.started(store.Config{BlockBytes: blockBytes, Flushed: func(_ context.Context, f store.Flush) {
					w.sleep(time.Second)
					require.Empty(t, parts())
					told = append(told, f)
				}})
				parts = n.Parts
				n.writeNoise(1, 32<<10)
				n.flush()

				require.Len(t, told, 1)
				p := parts()[0]
				require.True(t, told[0].Extent.Equal(p.Extent))
				require.Equal(t, [2]int64{p.MinTime, p.MaxTime}, [2]int64{told[0].MinTime, told[0].MaxTime})
				require.LessOrEqual(t, told[0].Bytes, p.Size)
			})
		})
	}
}
