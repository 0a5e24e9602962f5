package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

func TestReplayGivesWayToRepairButNotForLong(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Budget: pace.New(pace.Config{Runtime: w.main})})
		n.write(300)
		replayed := func() bool { return n.Replayed(extent.All, today, today) }
		startRepairing := func() {
			n.cfg.Budget.For(ctx, pace.TwoCopies)
			n.start()
		}

		startRepairing()
		w.sleep(time.Second)
		require.False(t, replayed())
		w.sleep(2 * time.Second)
		require.True(t, replayed())

		w.sleep(time.Minute)
		startRepairing()
		began := w.main.Uptime()
		n.checkWhole()
		require.Less(t, w.main.Uptime()-began, time.Second, "a reader ends the pause")
	})
}

func TestAFullSegmentIsFlushedOnlyOnceShippedWritesAreReplayed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{SegmentRows: 100})
		adoption, err := n.Adopt(ctx, nil, 1, 0)
		require.NoError(t, err)
		n.write(5)
		w.sleep(10 * time.Second)
		require.Empty(t, n.Parts())

		adoption.Close()
		w.sleep(time.Second)
		require.NotEmpty(t, n.Parts())
	})
}

// The node that wrote them had more memory. Its heads would be flushed half filled, and their series indexed twice.
func TestAReplayThatNearlyFitsIsFlushedOnlyAtItsEnd(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		for i := range 50 {
			require.NoError(t, n.append(w.newWrite(today, extent.All, 40*(i+1))))
		}
		n.start()
		n.checkWhole()
		n.cfg.MaxHeadBytes = n.Stats().HeadBytes * 100 / 60
		n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond})
		n.start()
		w.sleep(time.Minute)
		require.NotEmpty(t, n.Parts())
		require.Empty(t, n.Heads())
	})
}

// One heal leaves dozens, and a node may have only four of its own.
func TestAStartFlushesNothingForTheNumberOfItsShippedSegments(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(5)
		for range 10 {
			_, err := n.Adopt(ctx, nil, 1, 0)
			require.NoError(t, err)
		}
		n.start()
		w.sleep(time.Minute)
		require.Empty(t, n.Parts())
		n.checkWhole()
	})
}

func TestAHealingNodeIndexesItsRowsAfterTheCopy(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Budget: pace.New(pace.Config{Runtime: w.main}), MaxHeadBytes: 4 << 30})
		n.cfg.Budget.Cold(time.Minute)
		n.cfg.Budget.For(ctx, pace.TwoCopies)
		for n.Stats().HeadBytes < 2<<20 {
			require.NoError(t, n.append(w.newWrite(today, extent.All, 40)))
		}
		head := n.Heads()[0].Heads[0]
		w.sleep(time.Second / 2)
		require.Zero(t, head.SeriesCount())
		w.sleep(2 * time.Second)
		require.Positive(t, head.SeriesCount())
	})
}
