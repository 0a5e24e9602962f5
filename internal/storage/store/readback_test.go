package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAReadingBackLeavesOutWhatIsBadBeneathTheCache(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, blocks := w.onePart()
		n.disk.FlipBeneath("bucket", name, blocks[1].Offset)
		intact, err := n.ReadBackParts(ctx, today, ids(1, 3).Clip(blocks[0].Keys))
		require.NoError(t, err)
		requireExtent(t, ids(1, 3).Clip(blocks[0].Keys), intact)
		require.Zero(t, n.Stats().Quarantined, "it reads only the blocks that were asked about")

		intact, err = n.ReadBackParts(ctx, today, ids(1, 4))
		require.NoError(t, err)
		requireExtent(t, ids(1, 3).Without(blocks[1].Keys), intact)
		requireExtent(t, intact, n.cell(today).Held)
	})
}

func TestAQuarantinedFileStaysIfWhatReplacedItHasRotted(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, blocks := w.onePart()
		peer := w.started(store.Config{})
		peer.heal(n)
		peer.flushed(1)
		require.NoError(t, peer.compact(1))
		n.disk.Flip("bucket", name, blocks[1].Offset)
		n.scrub()
		n.heal(peer) // which brings every block again
		for _, other := range n.files("bucket", ".part") {
			if other != name {
				n.disk.Flip("bucket", other, n.blocksOf(other)[0].Offset)
			}
		}
		require.NoError(t, n.Sweep(ctx, always))
		n.scrub()
		require.True(t, n.cell(today).Held.Contains(ids(1, 3).Clip(blocks[0].Keys)))
	})
}

func TestAPartIsNotDroppedForAnOlderOneThatHasRotted(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, blocks := w.onePart()
		peer := w.started(store.Config{})
		peer.heal(n)
		peer.flushed(1)
		require.NoError(t, peer.compact(1))
		theirs := peer.blocksOf(peer.Parts()[0].File)
		half := extent.UpTo(theirs[len(theirs)/2].Keys.Last)
		_, err := n.fetch(peer, ids(4, 4).Clip(half), 1<<20)
		require.NoError(t, err)
		for _, other := range n.files("bucket", ".part") {
			if other != name {
				n.disk.Flip("bucket", other, n.blocksOf(other)[0].Offset)
			}
		}
		w.sleep(time.Hour)
		_, err = n.fetch(peer, ids(4, 4).Without(half), 1<<20)
		require.NoError(t, err)
		n.scrub()
		require.True(t, n.cell(today).Held.Contains(ids(1, 3).Clip(blocks[0].Keys)))
	})
}

func TestAStartKeepsTheInputsOfADamagedMerge(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.flushed(2)
		n.flushed(2)
		inputs := map[string][]byte{}
		for _, name := range n.files("bucket", ".part") {
			inputs[name] = n.disk.Bytes("bucket", name)
		}
		require.NoError(t, n.compact(1))
		output := n.Parts()[0].File
		n.kill()
		for name, data := range inputs { // the kill came before they were deleted
			n.disk.Put("bucket", name, data)
		}
		n.disk.Flip("bucket", output, n.blocksOf(output)[0].Offset+1)

		n.start()
		w.sleep(time.Minute)
		n.scrub()
		w.sleep(time.Minute)
		require.True(t, n.wants().IsEmpty(), "acknowledged but not held")
	})
}

func TestARecheckLooksForPartsThatADamagedIndexForgot(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		n.kill()
		data := n.disk.Bytes("bucket", name)
		n.disk.Delete("bucket", name)
		n.disk.Flip("data", "index", 110)
		require.True(t, n.restartSealed().Damaged)
		w.sleep(time.Minute)
		require.False(t, n.wants().IsEmpty())

		n.disk.Put("bucket", name, data)
		n.Recheck(ctx, extent.All, nil)
		n.checkWhole()
	})
}

func TestAMisreadPartIsNotCopiedOutOfItsPack(t *testing.T) {
	for _, lasting := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			n, source, name := w.onePack()
			n.kill()
			data := n.disk.Bytes("bucket", name)
			n.disk.Put("bucket", name, data[:len(data)-1]) // with no table, the pack has to go
			n.start()
			w.sleep(store.DefaultKeepUnread + time.Second)
			mend := n.misread("bucket", name, func(b []byte) []byte { b[10]++; return b })
			require.ErrorIs(t, n.DropUnread(ctx, n.UnreadOutside()), pack.ErrDamaged)
			if w.sleep(time.Second); lasting {
				n.heal(source)
				require.NoError(t, n.Sweep(ctx, always))
			} else {
				mend()
			}
			w.sleep(time.Minute)
			n.dropUnread()
			w.sleep(2 * time.Minute)
			require.NotContains(t, n.files("bucket", ""), name)
			require.Zero(t, n.scrub().Damaged)
			n.checkWhole()
		})
	}
}
