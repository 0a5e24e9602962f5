package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestABudgetBelowOneBlockStillHeals(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.started(store.Config{CatalogClaims: 8}), w.started(store.Config{CatalogClaims: 8})
		source.flushed(2)
		n.heal(source)
		stale := n.Parts()[0].File
		for depth := range 8 {
			source.flushed(1)
			require.NoError(t, source.compact(1+depth%3*4))
			require.LessOrEqual(t, source.Stats().Claims, 8)
		}
		for rounds := 0; !n.cell(today).Held.Equal(ids(1, 10)); rounds++ {
			_, err := n.fetch(source, ids(1, 10).Subtract(n.cell(today).Held), 1)
			require.NoError(t, err)
			require.Less(t, rounds, 100)
			n.powerCut()
			n.start()
		}
		n.checkWhole()
		w.sleep(time.Second)
		require.NotContains(t, n.files("bucket", ""), stale, "the fetched parts cover it")
		n.scrub()
	})
}

func TestAnOfferedPartOutlivesAMergeForAWhile(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, blocks := w.onePart()
		offer, err := n.Offer(ctx, today, ids(1, 1).Clip(blocks[2].Keys), store.Terms{MaxBytes: 1 << 20})
		require.NoError(t, err)
		require.Equal(t, part.Blocks(blocks[2:3]), offer.Parts[0].Blocks)
		require.NoError(t, n.compact(2))
		read := func() error {
			return n.ReadBlocks(ctx, today, offer.Parts[0].Info.ID, blocks[2:3], make([]byte, blocks[2].Size))
		}
		w.sleep(20 * time.Second)
		require.NoError(t, read())
		w.sleep(time.Minute)
		require.ErrorIs(t, read(), store.ErrGone)
		require.Len(t, n.files("bucket", ""), 2)
	})
}

func TestAFlushForAPeerLeavesLaterWritesAlone(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		require.NoError(t, n.FlushWrites(ctx, today-1, ids(1, 2)))
		require.Empty(t, n.Parts())
		for range 2 {
			require.NoError(t, n.FlushWrites(ctx, today, ids(1, 2)))
			n.write(1)
			require.Len(t, n.Parts(), 1)
			require.Equal(t, ids(1, 3), n.Parts()[0].Extent)
		}
	})
}

func TestAPeersWrongBlocksDoNotDamageAPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, blocks := w.onePart()
		blocks[0].Checksum++
		require.Error(t, n.ReadBlocks(ctx, today, n.Parts()[0].ID, blocks[:1], make([]byte, blocks[0].Size)))
		require.Zero(t, n.Stats().Quarantined)
	})
}

func TestInstallRefusesABadSlice(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, name, blocks := w.onePart()
		offer, err := source.Offer(ctx, today, ids(1, 3), store.Terms{MaxBytes: 1 << 20})
		require.NoError(t, err)
		n := w.started(store.Config{})
		var raw []byte
		for fault, spoil := range map[string]func(*store.Slice){
			"flipped byte":  func(*store.Slice) { raw[5]++ },
			"short":         func(*store.Slice) { raw = raw[1:] },
			"long":          func(*store.Slice) { raw = append(slices.Clip(raw), 0) },
			"empty":         func(*store.Slice) { raw = nil },
			"no chain":      func(s *store.Slice) { s.Origin = originOf(store.Offer{}) },
			"larger extent": func(s *store.Slice) { s.Source.Info.Extent = ids(1, 4) },
			"no blocks":     func(s *store.Slice) { s.Source.Blocks, raw = nil, nil },
			"a block left out": func(s *store.Slice) {
				s.Source.Blocks = slices.Delete(slices.Clone(blocks), 1, 2)
				raw = slices.Delete(raw, int(blocks[1].Offset), int(blocks[2].Offset))
			},
		} {
			slice := store.Slice{Source: offer.Parts[0], Origin: originOf(offer)}
			raw = source.disk.Bytes("bucket", name)[:part.Bytes(blocks)]
			spoil(&slice)
			slice.Raw = inOnePiece(raw)
			require.Error(t, n.Install(ctx, slice), fault)
		}
		w.sleep(time.Second)
		require.Empty(t, n.Cells(extent.All, today, today))
		require.Empty(t, n.files("bucket", ""))
	})
}

func TestASliceThatBreaksOffKeepsWhatCameAndClaimsNoMore(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, name, blocks := w.onePart()
		offer, err := source.Offer(ctx, today, ids(1, 3), store.Terms{MaxBytes: 1 << 20})
		require.NoError(t, err)
		raw, n := source.disk.Bytes("bucket", name), w.started(store.Config{})
		err = n.Install(ctx, store.Slice{Source: offer.Parts[0], Origin: originOf(offer), Raw: func(yield func([]byte, error) bool) {
			_ = yield(raw[:blocks[1].Offset], nil) && yield(raw[blocks[1].Offset:blocks[2].Offset], nil) && yield(nil, store.ErrGone)
		}})
		require.ErrorIs(t, err, store.ErrGone)
		came := ids(1, 3).Clip(part.KeysOf(blocks[:2]))
		require.Equal(t, came, n.Cells(extent.All, today, today)[0].Held)
		require.Equal(t, came, n.Parts()[0].Extent)
		require.Equal(t, blocks[0].Rows+blocks[1].Rows, n.Parts()[0].Rows)
	})
}

func TestWantsAreServedByIDFromTheLog(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source := w.started(store.Config{})
		source.write(3)
		source.flush()
		source.write(3)
		half := extent.All.Split(2)[1]
		want := ids(3, 4).Union(ids(6, 9).Clip(half))
		for range 2 { // from this process's log, then from an earlier one's
			offer, err := source.Offer(ctx, today, want, store.Terms{MaxBytes: 1 << 20})
			require.NoError(t, err)
			requireExtent(t, want.Intersect(ids(1, 6)), offer.Logged)
			requireExtent(t, want.Intersect(ids(4, 6)), offer.Unflushed)
			require.Equal(t, int64(3*40), offer.LoggedRows)

			n := w.started(store.Config{})
			for range 3 {
				writes, err := source.ReadWrites(ctx, today, want.Subtract(n.cell(today).Held), 1)
				require.NoError(t, err)
				require.Len(t, writes, 1)
				require.NoError(t, n.append(writes...))
			}
			requireExtent(t, offer.Logged, n.cell(today).Held)
			n.flush()
			n.checkWhole()
			source.start()
		}
	})
}

func TestABadLogRecordIsNotOfferedAgain(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		n.disk.Flip("data", n.files("data", ".log")[0], 300)
		_, err := n.ReadWrites(ctx, today, ids(1, 1), 100)
		require.Error(t, err)
		w.sleep(time.Second)
		offer, err := n.Offer(ctx, today, ids(1, 1), store.Terms{MaxBytes: 1 << 20})
		require.NoError(t, err)
		require.True(t, offer.Logged.IsEmpty())
		require.Len(t, offer.Parts, 1, "its rows should have been flushed from memory")
	})
}

func TestASnapshotPinsItsPartsAndRewriteNoticesChange(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		snapshot := n.Snapshot(extent.All, today, today)
		inputs := snapshot.Days[0].Parts
		rewrite := func(cuts ...extent.Range) error {
			return n.Rewrite(ctx, today, inputs, cuts, func(i int, w *part.Writer) error { return mergeInto(w, inputs, cuts[i]) })
		}
		require.ErrorContains(t, rewrite(extent.All.Split(2)[0]), "leave out")
		require.NoError(t, n.compact(2))
		require.ErrorIs(t, rewrite(extent.All), store.ErrConflict)
		w.sleep(time.Minute)
		require.Contains(t, n.files("bucket", ""), name)

		snapshot.Close()
		w.sleep(time.Second)
		require.Len(t, n.files("bucket", ""), 2)
		claims := n.Claims(today)
		require.Equal(t, []lineage.Kind{lineage.Flush, lineage.Split}, []lineage.Kind{claims[0].Kind, claims[1].Kind})
		n.checkWhole()
	})
}
