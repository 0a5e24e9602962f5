package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestKnownAndHeldAreAlwaysThoseOfTheCellsAndTheParts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simulate(t, seed, func(w *world) {
			n, peer := w.started(busyConfig), w.started(busyConfig)
			n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond, SyncLatency: 3 * time.Millisecond})
			rt, done := n.cfg.Runtime, make(chan struct{})
			var err error
			rt.Go(func() {
				defer close(done)
				err = everythingAtOnce(n, peer, 20)
			})
			for look := 0; !rt.Wait(ctx, done, 5*time.Millisecond); look++ {
				keys := extent.All.Split(3)[look%3]
				// These come first, since Cells would bring the view up to date for them.
				known, held := n.Known(keys, today, today).On(today), n.Held(keys, today, today).On(today)
				cell := store.CellOn(n.Cells(keys, today, today), today)
				requireExtent(t, cell.Known.Extent, known)
				requireExtent(t, cell.Held, held)
				requireExtent(t, n.inSnapshot(keys), held)
			}
			require.NoError(t, err, "seed %d", seed)
		})
	}
}

// inSnapshot adds up today's parts and heads on keys.
func (n *node) inSnapshot(keys extent.Range) (all extent.Extent) {
	snapshot := n.Snapshot(keys, today, today)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		for _, p := range day.Parts {
			all = all.Union(p.Extent)
		}
		for _, h := range day.Heads {
			all = all.Union(h.Extent)
		}
	}
	return all.Clip(keys)
}
