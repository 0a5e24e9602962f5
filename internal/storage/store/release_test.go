package store_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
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

func TestAReleasedHeadIsNotFlushed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		halves := extent.All.Split(2)
		require.NoError(t, n.append(w.newWrite(today, halves[0], 40), w.newWrite(today, halves[1], 40)))
		n.disk.SetHook(func(op simdisk.Op) error {
			require.False(t, op.Dir == "bucket" && op.Kind.Changes(), "a part is written")
			return nil
		})
		require.NoError(t, n.Release(ctx, halves[0], n.Cells(halves[0], today, today)))
		n.disk.SetHook(nil)
		require.Len(t, n.Heads()[0].Heads, 1)

		for range 2 {
			requireExtent(t, ids(2, 2).Clip(halves[1]), n.cell(today).Known.Extent)
			requireExtent(t, ids(2, 2).Clip(halves[1]), n.cell(today).Held)
			n.checkHonest()
			n.restartSealed()
		}
		require.NoError(t, n.append(w.writes[0]), "the shard may move back")
		n.start()
		require.True(t, n.cell(today).Held.HasWrite(halves[0], w.writes[0].ID))
	})
}

func TestAReleaseKeepsAHeadWithAWriteThatTheOwnersLack(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(2)
		upTo := n.cell(today)
		upTo.Held = ids(1, 1)
		require.NoError(t, n.Release(ctx, extent.All, []store.Cell{upTo}))
		for range 2 {
			require.True(t, n.cell(today).Held.Contains(ids(2, 2)))
			n.checkHonest()
			n.restartSealed()
		}
	})
}

func TestAReleaseThatFailsKeepsItsHeads(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(2)
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind.Changes() {
				return syscall.EIO
			}
			return nil
		})
		require.Error(t, n.Release(ctx, extent.All, []store.Cell{n.cell(today)}))
		requireExtent(t, ids(1, 2), n.cell(today).Held)
		n.disk.SetHook(nil)
		n.checkHonest()
		n.flush()
		require.Empty(t, n.Heads())
	})
}

// Release permits every step.
func (n *node) Release(ctx context.Context, keys extent.Range, upTo []store.Cell) error {
	return n.Store.Release(ctx, keys, upTo, func(step func() error) error { return step() })
}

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
