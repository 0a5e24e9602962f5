package store_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func cellOf(e extent.Extent) []store.Cell {
	return []store.Cell{{Day: today, Known: extent.Known{Extent: e, Times: extent.Times{}.With(e.IDs(), today.Start(), today.End())}}}
}

// restartSealed kills the node and starts it with its seal.
func (n *node) restartSealed() store.Boot {
	require.NoError(n.t, n.tryOpen())
	require.NoError(n.t, n.tryBegin(true))
	return n.Boot()
}

func TestOpenWritesNothing(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.flushed(1)
		n.write(2)
		n.disk.Flip("data", "index", 110)
		forbid := func(op simdisk.Op) error {
			require.True(t, !op.Kind.Changes() || op.Kind == simdisk.SyncDir, "%+v", op)
			return nil
		}
		n.disk.SetHook(forbid)
		n.seal.SetHook(forbid)
		for range 2 {
			require.NoError(t, n.tryOpen())
			require.True(t, n.Boot().Damaged)
			require.Equal(t, uint64(1), n.Boot().Seal.Start)
			_, err := n.Close(ctx)
			require.NoError(t, err)
		}
	})
}

func TestNoCallChangesTheDiskBeforeBegin(t *testing.T) {
	simulate(t, 1, func(w *world) {
		peer, _, _ := w.onePart()
		n := w.started(store.Config{})
		n.flushed(1)
		n.write(2)
		n.kill()
		n.disk.Flip("data", "index", 110)
		n.disk.Flip("data", n.files("data", ".log")[0], 300)
		require.NoError(t, n.tryOpen())
		n.disk.SetHook(func(op simdisk.Op) error {
			require.False(t, op.Kind.Changes(), "%+v", op)
			return nil
		})
		_, scrub := n.Scrub(ctx)
		_, install := n.fetch(peer, ids(1, 3), 1<<20)
		_, offer := n.Offer(ctx, today, ids(1, 9), store.Terms{MaxBytes: 1})
		_, readWrites := n.ReadWrites(ctx, today, ids(1, 9), 1)
		for i, err := range []error{
			scrub, install, offer, readWrites, n.Sync(ctx), n.Flush(ctx, extent.All), n.Sweep(ctx, always),
			n.Rewrite(ctx, today, nil, nil, nil), n.ReadBlocks(ctx, today, 1, nil, nil), n.SetMeta(ctx, nil),
			n.Inherit(ctx, cellOf(ids(1, 9))), n.Disown(ctx, today, ids(1, 9)),
			n.Release(ctx, extent.All, cellOf(ids(1, 9))), n.Expire(ctx, today+1),
		} {
			require.ErrorIs(t, err, store.ErrClosed, "call %d", i)
		}
		require.True(t, n.cell(today).Held.IsEmpty())

		n.disk.SetHook(nil)
		require.True(t, n.Boot().Damaged)
		require.NoError(t, n.tryBegin(false))
		requireExtent(t, ids(4, 4), n.cell(today).Held)
		n.checkHonest()
	})
}

func TestTheSealRestoresKnownToAWipedDisk(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.flushed(2)
		n.write(3000) // enough for the seal to be written afresh
		require.NoError(t, n.Inherit(ctx, cellOf(ids(4000, 4005))))
		proofs := []quorum.Proof{{Keys: extent.All, Since: 3}}
		require.NoError(t, n.SetProofs(proofs))
		known := n.cell(today).Known

		n.kill()
		n.disk.Wipe()
		boot := n.restartSealed()
		require.Equal(t, &quorum.Seal{Start: 1, Proofs: proofs, Mount: boot.Seal.Mount, Anchor: boot.Seal.Anchor}, boot.Seal)
		require.False(t, boot.Adrift)
		require.Zero(t, boot.Disk)
		n.powerCut()
		n.start()
		require.Equal(t, known.String(), n.cell(today).Known.String())
		require.True(t, n.cell(today).Held.IsEmpty())
	})
}

func TestASealThatCannotBeUpdatedIsRemovedBeforeTheAck(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.seal.SetFaults(simdisk.Faults{WriteError: 1})
		write := w.newWrite(today, extent.All, 4)
		require.ErrorIs(t, n.append(write), syscall.EIO, "the seal is stale and cannot be removed")
		require.ErrorIs(t, n.append(write), syscall.EIO, "the write is held by now, but still not in the seal")

		n.seal.SetFaults(simdisk.Faults{Capacity: 1})
		require.NoError(t, n.append(write))
		require.Nil(t, n.start().Seal)
	})
}

func TestBeginRaisesTheCommitCount(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		old := n.disk.Durable()
		n.write(5)
		witnessed := n.Commits()
		n.kill()
		n.disk.Restore(old)
		require.NoError(t, n.tryOpen())
		require.Less(t, n.Boot().Commits, witnessed)
		require.NoError(t, n.Begin(ctx, store.Start{Disk: 2, Commits: witnessed}))
		n.powerCut()
		require.NoError(t, n.tryOpen())
		require.Greater(t, n.Boot().Commits, witnessed)
		require.Equal(t, uint64(2), n.Boot().Disk)
	})
}

func TestDisownDropsOnlyWhatIsNotHeld(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(2)
		require.NoError(t, n.Inherit(ctx, cellOf(ids(1, 5))))
		require.NoError(t, n.Disown(ctx, today, ids(2, 4)))
		want := ids(1, 2).Union(ids(5, 5))
		requireExtent(t, want, n.cell(today).Known.Extent)
		n.restartSealed()
		requireExtent(t, want, n.cell(today).Known.Extent)

		n.write(1) // a disowned write may still turn up
		n.restartSealed()
		requireExtent(t, ids(1, 3), n.cell(today).Held)
	})
}

func TestReleaseClipsStraddlersAndStaysReleased(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		halves := extent.All.Split(2)
		n.write(2)
		require.NoError(t, n.append(w.newWrite(today, halves[0], 40)))
		n.flush()
		upTo := n.Cells(halves[0], today, today)
		require.NoError(t, n.append(w.newWrite(today, halves[0], 40)))
		pinned := n.Snapshot(extent.All, today, today) // so the released file is still there at the crash
		require.NoError(t, n.Release(ctx, halves[0], upTo))
		require.Len(t, pinned.Days[0].Parts, 2)

		want := ids(1, 2).Clip(halves[1]).Union(ids(4, 4).Clip(halves[0]))
		for range 3 {
			requireExtent(t, want, n.cell(today).Known.Extent)
			requireExtent(t, want, n.cell(today).Held)
			n.checkHonest()
			n.restartSealed()
			n.scrub()
		}
		require.Len(t, n.files("bucket", ""), 2)

		require.NoError(t, n.append(w.writes[2]), "the shard may move back")
		n.start()
		require.True(t, n.cell(today).Held.HasWrite(halves[0], w.writes[2].ID))
	})
}

func TestExpiredDaysAreNotRevived(t *testing.T) {
	simulate(t, 1, func(w *world) {
		peer, _, _ := w.onePart()
		n := w.started(store.Config{})
		n.flushed(1)
		n.write(1)
		require.NoError(t, n.append(w.newWrite(today+1, extent.All, 4)))
		n.disk.SetFaults(simdisk.Faults{Capacity: 1})
		require.ErrorIs(t, n.Expire(ctx, today+1), syscall.ENOSPC)
		w.sleep(time.Second)
		require.Empty(t, n.files("bucket", ""), "retention must free a full disk")
		n.disk.SetFaults(simdisk.Faults{})
		require.NoError(t, n.SetMeta(ctx, nil))

		for range 2 {
			require.ErrorIs(t, n.append(w.newWrite(today, extent.All, 4)), store.ErrPurged)
			require.NoError(t, n.Inherit(ctx, cellOf(ids(1, 9))))
			_, err := n.fetch(peer, ids(1, 3), 1<<20)
			require.NoError(t, err)
			cells := n.Cells(extent.All, extent.MinDay, extent.MaxDay)
			require.Len(t, cells, 1)
			require.Equal(t, today+1, cells[0].Day)
			require.Empty(t, n.Parts())
			n.restartSealed()
		}
	})
}

func TestTheIndexDoesNotGrowWithAge(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{CatalogClaims: 8})
		for range 1500 {
			require.NoError(t, n.append(w.newWrite(today, extent.All, 1)))
			n.flush()
			require.NoError(t, n.compact(1))
			require.LessOrEqual(t, n.Stats().Claims, 8)
			require.Less(t, n.disk.Files("data")[1].Size, int64(300<<10))
		}
		n.start()
		require.LessOrEqual(t, n.Stats().Claims, 8)
		n.checkWhole()
	})
}
