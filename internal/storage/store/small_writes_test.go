package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// writeTiny commits so many thousand writes of one row, which the ledger leaves out.
func (n *node) writeTiny(thousands uint32) {
	writes := make([]rows.Write, 1000)
	for i := range thousands * 1000 {
		var batch rows.Batch
		batch.Add(rows.NewSeries(testSeries(0)), today.Start()+int64(i), 0, "")
		writes[i%1000] = rows.Write{ID: extent.WriteID{Stream: stream, Seq: i + 1}, Keys: extent.All, Day: today, Batch: batch.Pack()}
		if i%1000 == 999 {
			require.NoError(n.t, n.append(writes...))
		}
	}
}

// Release 0.8.0 took 32 bytes for each write to store a log, so a start may take no more.
func TestAStartTakesLittleMemoryForEachWrite(t *testing.T) {
	const thousands, fixedBytes = 300, 4 << 20
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Workers: 1})
		n.writeTiny(thousands)
		n.kill()
		n.Store, n.cfg = nil, store.Config{Workers: 1}
		var reads int
		before, peak := liveHeap(), 0.0
		n.disk.SetHook(func(op simdisk.Op) error {
			if reads++; reads%16 == 0 {
				peak = max(peak, liveHeap())
			}
			return nil
		})
		require.NoError(t, n.tryOpen())
		n.disk.SetHook(nil)
		require.NoError(t, n.tryBegin(false))
		require.Less(t, max(peak, liveHeap())-before, float64(thousands*1000*32+fixedBytes))
		found, held := n.read(today)
		require.Len(t, found, thousands*1000)
		requireExtent(t, ids(1, thousands*1000), held)
	})
}

func TestSmallWritesEndASegmentAndLetOldOnesRest(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{MaxHeadBytes: 8 << 20})
		n.writeTiny(250)
		n.flush()
		w.sleep(time.Second)
		require.GreaterOrEqual(t, len(n.files("data", ".log")), 4)
		require.Empty(t, n.Manifests(extent.ByDay{}.With(today, ids(1, 1)), 1<<20), "the oldest is still open")
		require.NotEmpty(t, n.Manifests(extent.ByDay{}.With(today, ids(190_000, 190_000)), 1<<20))
	})
}
