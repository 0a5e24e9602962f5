package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// withLargeHead returns a node that has three unflushed writes, and the pieces in which it offers to flush them.
func (w *world) withLargeHead(flushed func(context.Context, store.Flush)) (*node, []extent.Extent) {
	return w.withLargeHeadAnd(store.Config{Flushed: flushed})
}

func (w *world) withLargeHeadAnd(cfg store.Config) (*node, []extent.Extent) {
	n := w.started(cfg)
	for range 3 {
		require.NoError(w.t, n.append(n.newWrite(today, extent.All, 400)))
	}
	n.checkWhole() // which sorts the head
	offer, err := n.Offer(ctx, today, ids(1, 3), store.Terms{MaxBytes: 1})
	require.NoError(w.t, err)
	require.Greater(w.t, len(offer.Pieces), 4)
	var pieces []extent.Extent
	for _, keys := range offer.Pieces {
		pieces = append(pieces, ids(1, 3).Clip(keys))
	}
	requireExtent(w.t, ids(1, 3), extent.UnionAll(pieces...))
	return n, pieces
}

func (n *node) rowsInParts() (rows int64) {
	for _, p := range n.Parts() {
		rows += p.Rows
	}
	return rows
}

func TestAHeadIsFlushedInPiecesAndThenItsRest(t *testing.T) {
	simulate(t, 1, func(w *world) {
		var told []store.Flush
		n, pieces := w.withLargeHead(func(_ context.Context, f store.Flush) { told = append(told, f) })
		for _, i := range []int{1, 3, 1} {
			require.NoError(t, n.FlushPiece(ctx, today, pieces[i]))
			n.checkWhole()
		}
		require.Len(t, n.Parts(), 2)
		requireExtent(t, pieces[1], n.Parts()[0].Extent)
		require.InEpsilon(t, 2*1200/len(pieces), n.rowsInParts(), 0.3)
		require.Empty(t, told)
		snapshot := n.Snapshot(extent.All, today, today)
		require.Empty(t, snapshot.Days[0].Parts, "queries go on reading the head")
		snapshot.Close()

		w.sleep(5 * time.Second)
		require.Empty(t, n.Heads())
		require.EqualValues(t, 1200, n.rowsInParts())
		require.Len(t, told, 1)
		require.Equal(t, 400, told[0].Series.Len())
		requireExtent(t, ids(1, 3), told[0].Extent)
		n.checkWhole()
	})
}

func TestTheRestOfAHeadWaitsForThePiecesOfOthersButNotForEver(t *testing.T) {
	simulate(t, 1, func(w *world) {
		var told int
		n, pieces := w.withLargeHead(func(context.Context, store.Flush) { told++ })
		require.NoError(t, n.FlushPiece(ctx, today, pieces[0]))
		flushOthers := func(seconds int) {
			for range seconds {
				write := n.newWrite(today, extent.All, 10)
				require.NoError(t, n.append(write))
				require.NoError(t, n.FlushPiece(ctx, today, extent.OfWrite(write.Keys, write.ID)))
				w.sleep(time.Second)
			}
		}
		flushOthers(20)
		require.Zero(t, told)
		flushOthers(20)
		require.Positive(t, told)
		n.checkWhole()
	})
}

func TestAPowerCutBetweenPiecesLosesNothing(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, pieces := w.withLargeHead(nil)
		for _, piece := range pieces[:3] {
			require.NoError(t, n.FlushPiece(ctx, today, piece))
			n.write(1)
			n.powerCut()
			n.start()
			n.checkWhole()
		}
		n.flushed(1)
		n.checkWhole()
	})
}

func TestAPieceThatGoesBeforeItsHeadIsWrittenAgain(t *testing.T) {
	for _, duringTheRest := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			var meanwhile func()
			n, pieces := w.withLargeHead(func(context.Context, store.Flush) { meanwhile() })
			require.NoError(t, n.FlushPiece(ctx, today, pieces[2]))
			meanwhile = func() {
				meanwhile = func() {}
				require.NoError(t, n.Drop(ctx, extent.ByDay{}.With(today, pieces[2])))
				require.Empty(t, n.Parts())
			}
			if !duringTheRest {
				meanwhile()
			}
			w.sleep(10 * time.Second)
			require.Empty(t, n.Heads())
			n.checkWhole()
		})
	}
}

func TestAnOfferSaysThatItsPiecesWouldWait(t *testing.T) {
	simulate(t, 1, func(w *world) {
		var n *node
		var said []bool
		ask := func(context.Context, store.Flush) {
			offer, err := n.Offer(ctx, today, ids(1, 3), store.Terms{MaxBytes: 1})
			require.NoError(t, err)
			said = append(said, offer.Flushing)
		}
		n, _ = w.withLargeHead(ask)
		ask(ctx, store.Flush{})
		n.flush()
		require.Equal(t, []bool{false, true}, said)
	})
}

func TestARepairInterruptsARoutineFlush(t *testing.T) {
	for _, c := range []struct{ allWritten, powerCut bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		simulate(t, 1, func(w *world) {
			var meanwhile func()
			n, pieces := w.withLargeHeadAnd(store.Config{MaxPartBytes: 16 << 10, Flushed: func(context.Context, store.Flush) { meanwhile() }})
			var written int64
			meanwhile = func() { // so the piece cannot wait for the label file
				if meanwhile = func() {}; c.allWritten {
					sched.Sleep(ctx, n.cfg.Runtime, time.Second)
				}
				offer, err := n.Offer(ctx, today, ids(1, 3), store.Terms{MaxBytes: 1})
				require.NoError(t, err)
				require.False(t, offer.Flushing)
				last := pieces[len(pieces)-1]
				require.NoError(t, n.FlushPiece(ctx, today, last))
				offer, err = n.Offer(ctx, today, last, store.Terms{MaxBytes: 1 << 20})
				require.NoError(t, err)
				require.True(t, offer.Unflushed.IsEmpty())
				written = n.rowsInParts()
			}
			n.Cut(extent.All)
			w.sleep(2 * time.Second)
			require.Positive(t, written)
			require.Equal(t, c.allWritten, written == 1200)
			require.NotEmpty(t, n.Heads(), "the rest waits for the repair")
			n.checkWhole()
			if c.powerCut {
				n.powerCut()
				n.start()
			} else {
				w.sleep(5 * time.Second)
				require.Empty(t, n.Heads())
				require.EqualValues(t, 1200, n.rowsInParts())
			}
			n.checkWhole()
		})
	}
}

func TestAFlushLeavesNoPieceUnderWay(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, seed, func(w *world) {
			n, pieces := w.withLargeHead(nil)
			tasks := sched.NewGroup(n.cfg.Runtime)
			for _, piece := range pieces {
				tasks.Go(func() { require.NoError(t, n.FlushPiece(ctx, today, piece)) })
			}
			w.sleep(time.Duration(seed) * time.Millisecond)
			n.flush()
			parts := n.Parts()
			tasks.Wait()
			require.Len(t, n.Parts(), len(parts))
			require.EqualValues(t, 1200, n.rowsInParts())
			n.checkWhole()
		})
	}
}

func TestPiecesMayComeAtAnyPointOfARoutineFlush(t *testing.T) {
	for seed := range uint64(40) {
		simulate(t, seed, func(w *world) {
			n, pieces := w.withLargeHeadAnd(store.Config{MaxPartBytes: 16 << 10, Flushed: func(context.Context, store.Flush) {}})
			n.disk.SetFaults(simdisk.Faults{Latency: 20 * time.Millisecond, SyncLatency: 300 * time.Millisecond})
			n.Cut(extent.All)
			rt := n.cfg.Runtime
			require.NoError(t, sched.Each(rt, len(pieces)/2, len(pieces), func(i int) error {
				sched.Sleep(ctx, rt, time.Duration(rt.Uint64()%uint64(time.Second<<i)))
				if err := n.FlushPiece(ctx, today, pieces[2*i]); err != nil {
					return err
				}
				offer, err := n.Offer(ctx, today, pieces[2*i], store.Terms{MaxBytes: 1 << 20})
				require.True(t, offer.Unflushed.IsEmpty())
				return err
			}))
			w.sleep(time.Minute)
			require.Empty(t, n.Heads())
			require.EqualValues(t, 1200, n.rowsInParts())
			n.checkWhole()
		})
	}
}
