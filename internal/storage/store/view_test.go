package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// readsAllOf fails unless a snapshot has the writes, in parts that can be read.
func (n *node) readsAllOf(writes extent.Extent) error {
	snapshot := n.Snapshot(extent.All, today, today)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		for _, h := range day.Heads {
			writes = writes.Subtract(h.Extent)
		}
		for _, p := range day.Parts {
			if err := scanPart(p, extent.All, func(*rows.Series, *rows.Samples) {}); err != nil {
				return err
			}
			writes = writes.Subtract(p.Extent)
		}
	}
	if !writes.IsEmpty() {
		return fmt.Errorf("the snapshot lacks %v", writes)
	}
	return nil
}

// The simulator cannot interrupt a task between loading a view and pinning its parts, so this runs on goroutines.
func TestSnapshotsNeedNoLockAndMissNothingThroughFlushesAndMerges(t *testing.T) {
	n := (&world{t: t, seed: 1}).newNode(store.Config{})
	require.NoError(t, n.openOn(sched.Real))
	require.NoError(t, n.tryBegin(false))
	defer n.Close(ctx)
	var readers errgroup.Group
	var done atomic.Bool
	defer done.Store(true)
	for range 3 {
		readers.Go(func() (err error) {
			for err == nil && !done.Load() {
				err = n.readsAllOf(n.cell(today).Held)
			}
			return err
		})
	}
	for range 60 {
		n.write(5)
		n.flush()
		require.NoError(t, n.compact(2))
	}
	n.write(5)
	done.Store(true)
	require.NoError(t, readers.Wait())

	held, bytes := n.cell(today).Held, n.Stats().Bytes
	n.Locked(func() {
		require.NoError(t, n.readsAllOf(held))
		require.Equal(t, bytes, n.SizeOn(extent.All, today, today))
		require.Len(t, n.Parts(), 2)
	})
}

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

func TestAReaderGoesOnWithoutADayThatExpiresUnderIt(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.flushed(1)
		var looks int
		require.Empty(t, n.PinParts(func(*store.Part) bool {
			looks++
			require.Less(t, looks, 100, "the reader spins")
			require.NoError(t, n.Expire(ctx, today+1))
			return true
		}))
	})
}
