package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// writeNoise commits a write of about so many bytes of one series, in a few rows that do not compress.
func (n *node) writeNoise(seq uint32, bytes int) {
	const rowBytes = 32 << 10
	batch, series, random := new(rows.Batch), rows.NewSeries(testSeries(0)), rand.NewChaCha8([32]byte{byte(seq)})
	for range bytes / rowBytes {
		extra := make([]byte, rowBytes)
		_, _ = random.Read(extra)
		batch.Add(series, today.Start(), 0, string(extra))
	}
	id := extent.WriteID{Stream: stream, Seq: seq}
	require.NoError(n.t, n.Commit(ctx, []rows.Write{{ID: id, Keys: extent.All, Day: today, Batch: batch.Pack()}}))
}

func TestAHeadIsFlushedOnceASeriesIsLong(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{MaxHeadBytes: 48 << 20})
		for seq := range uint32(20) {
			n.writeNoise(seq+1, 512<<10)
			w.sleep(time.Second)
		}
		n.flush()
		for _, p := range n.Parts() {
			require.LessOrEqual(t, p.Size, n.MaxSeriesBytes())
		}
	})
}

func TestTheLogIsReadInBytesAndNotInRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		for seq := range uint32(10) {
			n.writeNoise(seq+1, 64<<10)
		}
		writes, err := n.ReadWrites(ctx, today, ids(1, 10), 100<<10)
		require.NoError(t, err)
		require.Len(t, writes, 2)
		offer, err := n.Offer(ctx, today, ids(1, 10), store.Terms{})
		require.NoError(t, err)
		require.InEpsilon(t, 640<<10, offer.LoggedBytes, 0.1)
	})
}

func TestALongBlockIsCopiedInRangesAndVerifiedAtTheEnd(t *testing.T) {
	simulate(t, 1, func(w *world) {
		const rangeBytes = 1 << 20
		source, n := w.started(store.Config{}), w.started(store.Config{})
		source.writeNoise(1, 5<<20)
		source.flush()
		offer, err := source.Offer(ctx, today, ids(1, 1), store.Terms{})
		require.NoError(t, err)
		id, block := offer.Parts[0].Info.ID, offer.Parts[0].Blocks[0]
		require.True(t, block.IsLong())
		install := func(end int64, flip byte) error {
			return n.Install(ctx, store.Slice{Source: offer.Parts[0], Origin: originOf(offer), Raw: func(yield func([]byte, error) bool) {
				for from := int64(0); from < end; from += rangeBytes {
					buf := make([]byte, min(rangeBytes, end-from))
					err := source.ReadRange(ctx, today, id, block, from, buf)
					if buf[0] ^= flip; !yield(buf, err) {
						return
					}
				}
			}})
		}
		require.Error(t, install(block.Size-1, 0))
		require.ErrorAs(t, install(block.Size, 1), new(*part.CorruptError))
		require.Empty(t, n.Parts())
		require.NoError(t, install(block.Size, 0))
		require.Zero(t, n.scrub().Damaged)
		requireExtent(t, ids(1, 1), n.cell(today).Held)

		require.NoError(t, source.VerifyBlock(ctx, today, id, block))
		source.disk.Flip("bucket", source.Parts()[0].File, block.Size-1)
		require.Error(t, source.VerifyBlock(ctx, today, id, block))
		require.True(t, source.cell(today).Held.IsEmpty())
		n.disk.Flip("bucket", n.Parts()[0].File, block.Size-1)
		n.scrub()
		require.True(t, n.cell(today).Held.IsEmpty())
	})
}

func TestAReadOfTheLogIsBoundedInLabelsToo(t *testing.T) {
	const writes, labelBytes = 100, 50 << 10
	simulate(t, 1, func(w *world) {
		n, table := w.started(store.Config{MaxHeadBytes: 48 << 20}), rows.NewSeriesTable(0)
		for seq := range uint32(writes) {
			batch := new(rows.Batch)
			batch.Add(table.Intern("a", rowstest.Labels("m", "i", fmt.Sprint(seq, strings.Repeat("x", labelBytes)))), today.Start(), 0, "")
			id := extent.WriteID{Stream: stream, Seq: seq + 1}
			require.NoError(t, n.Commit(ctx, []rows.Write{{ID: id, Keys: extent.All, Day: today, Batch: batch.Pack()}}))
		}
		got, err := n.ReadWrites(ctx, today, ids(1, writes), 1<<20)
		require.NoError(t, err)
		require.Less(t, len(got), writes/2)
	})
}

func TestASpotCheckReadsAPartThatHasOnlyALargeBlock(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		for seq := range uint32(2) {
			n.writeNoise(seq+1, 2<<20)
			n.flush()
		}
		require.Zero(t, n.SpotCheck(ctx))
		for _, p := range n.Parts() {
			n.disk.Flip("bucket", p.File, 1<<20)
		}
		require.Equal(t, store.Spots{Damaged: true}, n.SpotCheck(ctx))
	})
}
