package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// failing fails every operation of one kind in one directory.
func failing(kind simdisk.Kind, dir string) func(simdisk.Op) error {
	return func(op simdisk.Op) error {
		if op.Kind == kind && op.Dir == dir {
			return syscall.EIO
		}
		return nil
	}
}

// counting counts the operations of one kind.
func counting(kind simdisk.Kind, count *int) func(simdisk.Op) error {
	return func(op simdisk.Op) error {
		if op.Kind == kind {
			*count++
		}
		return nil
	}
}

func TestWritesSurviveFlushAndRestart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{})
		require.Equal(t, store.Boot{Digest: extent.DigestOf(nil)}, n.start())
		changed := n.Changes()
		n.write(3)
		require.True(t, w.main.Wait(ctx, changed, 0))
		n.flush()
		n.write(2)
		n.checkWhole()
		require.NoError(t, n.SetMeta(ctx, []byte("records")))

		commits := n.Commits()
		digest, err := n.Close(ctx)
		require.NoError(t, err)
		require.Zero(t, n.process.Tasks())
		require.ErrorIs(t, n.Append(nil).Err(), store.ErrClosed)

		n.disk.DropUnsynced()
		boot := n.start()
		require.Equal(t, digest, boot.Digest)
		require.Equal(t, "records", string(boot.Meta))
		require.Equal(t, uint64(1), boot.Disk)
		require.GreaterOrEqual(t, boot.Commits, commits)
		require.False(t, boot.Damaged)
		requireExtent(t, ids(1, 5), n.cell(today).Held)
		n.checkWhole()
		require.Len(t, n.Tenants(extent.All), 7)
	})
}

func TestSizesAndMetrics(t *testing.T) {
	simulate(t, 1, func(w *world) {
		registry := prometheus.NewPedanticRegistry()
		n := w.started(store.Config{Metrics: registry})
		half := extent.All.Split(2)[0]
		for range 2 {
			n.write(1)
			n.flush()
			require.Equal(t, n.disk.Used()-n.dataBytes(), n.Stats().Bytes)
			require.InDelta(t, n.Stats().Bytes/2, n.SizeOn(half, extent.MinDay, extent.MaxDay), 2)
		}
		require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP stemma_store_parts Parts in the index.
# TYPE stemma_store_parts gauge
stemma_store_parts 2
`), "stemma_store_parts"))
	})
}

func (n *node) dataBytes() (bytes int64) {
	for _, e := range n.disk.Files("data") {
		bytes += e.Size
	}
	return bytes
}

func TestConcurrentAppendsShareAnFsync(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		var syncs int
		n.disk.SetHook(counting(simdisk.Sync, &syncs))
		var commits []*store.Commit
		for range 100 {
			commits = append(commits, n.Append([]rows.Write{w.newWrite(today, extent.All, 3)}))
		}
		require.NoError(t, n.Sync(ctx))
		for _, c := range commits {
			require.True(t, w.main.Wait(ctx, c.Done(), 0), "Sync returned before an earlier Append")
			require.NoError(t, c.Err())
		}
		require.Equal(t, 1, syncs)
		n.checkHonest()
	})
}

func TestAHeldWriteIsNotLoggedAgain(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		for range 2 { // held by a head, then by a part
			commits := n.Commits()
			require.NoError(t, n.append(w.writes[0]))
			require.Equal(t, commits, n.Commits())
			n.flush()
		}
	})
}

func TestWritesOfOtherWidthsAndOfNoRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		halves := extent.All.Split(2)
		require.NoError(t, n.append(
			w.newWrite(today, halves[0], 40), w.newWrite(today, extent.All, 40),
			w.newWrite(today, halves[1], 0), w.newWrite(today-1, halves[1], 0)))
		for range 2 {
			n.checkWhole()
			requireExtent(t, n.saved[today], n.cell(today).Held)
			n.flush()
			n.start()
		}
		require.Len(t, n.Cells(halves[0], extent.MinDay, extent.MaxDay), 1)
	})
}

func TestAFailedFsyncMovesTheLogToANewFile(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		n.disk.SetFaults(simdisk.Faults{SyncError: 1})
		require.ErrorIs(t, n.append(w.newWrite(today, extent.All, 80)), syscall.EIO)
		require.NotEmpty(t, n.Stats().DiskError)
		n.disk.SetFaults(simdisk.Faults{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 80)))
		require.Empty(t, n.Stats().DiskError)
		require.Len(t, n.files("data", ".log"), 2)

		n.powerCut()
		require.False(t, n.start().Damaged)
		n.checkWhole()
	})
}

// The kernel keeps the pages of a failed fsync, marked clean. A restarted
// process reads them, and its own fsync alone would not write them.
func TestWhatAStartHoldsIsDurable(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		n.disk.SetFaults(simdisk.Faults{SyncError: 1})
		require.Error(t, n.append(w.newWrite(today, extent.All, 40)))
		n.disk.SetFaults(simdisk.Faults{})
		n.start()
		requireExtent(t, ids(1, 2), n.cell(today).Held)

		n.kill()
		n.disk.DropUnsynced()
		require.False(t, n.start().Damaged)
		requireExtent(t, ids(1, 2), n.cell(today).Held)
		n.checkWhole()
	})
}

func TestAFullDiskFailsWritesUntilItIsFreed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{FlushInterval: time.Second})
		n.write(3)
		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 10})
		require.ErrorIs(t, n.append(w.newWrite(today, extent.All, 80)), syscall.ENOSPC)
		w.sleep(time.Minute)
		require.Contains(t, n.Stats().DiskError, "no space")
		require.Empty(t, n.disk.Files("bucket"), "failed flushes must leave nothing")
		n.checkWhole()

		n.disk.SetFaults(simdisk.Faults{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 80)))
		w.sleep(3 * time.Second)
		require.Empty(t, n.Stats().DiskError)
		require.Zero(t, n.Stats().HeadBytes)
		n.powerCut()
		require.False(t, n.start().Damaged)
		n.checkWhole()
	})
}

func TestHeadMemoryIsBounded(t *testing.T) {
	const limit = 64 << 10
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{MaxHeadBytes: limit})
		n.disk.SetHook(failing(simdisk.Create, "bucket"))
		var err error
		for err == nil {
			err = n.append(w.newWrite(today, extent.All, 40))
			require.Less(t, len(w.writes), 10_000)
		}
		require.ErrorIs(t, err, store.ErrBusy)
		require.NoError(t, n.Sync(ctx))

		n.disk.SetHook(nil)
		w.sleep(2 * time.Second)
		n.write(1)
		n.checkWhole()
	})
}

func TestReplayKeepsUnderTheMemoryCap(t *testing.T) {
	const limit = 32 << 10
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1000)
		n.cfg.MaxHeadBytes = limit
		n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond, SyncLatency: 10 * time.Millisecond})
		n.start()
		requireExtent(t, ids(1, 1000), n.cell(today).Held)
		for range 5000 {
			require.Less(t, n.Stats().HeadBytes, int64(2*limit))
			sched.Sleep(ctx, w.main, time.Millisecond)
		}
		require.Greater(t, n.Stats().Parts, 1)
		n.checkWhole()
	})
}

func TestFlushCutsPartsAtTheLimit(t *testing.T) {
	const limit = 8 << 10
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{MaxPartBytes: limit})
		for range 3 {
			require.NoError(t, n.append(w.newWrite(today, extent.All, 1000)))
		}
		n.flush()
		require.Greater(t, len(n.Parts()), 3)
		for _, p := range n.Parts() {
			require.LessOrEqual(t, p.Size, int64(limit))
		}
		n.checkWhole()
	})
}

func TestTheLogIsKeptAWhileAndThenGoes(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{SegmentRows: 100})
		n.write(10)
		w.sleep(store.DefaultFlushInterval)
		require.Zero(t, n.Stats().HeadBytes, "an idle head must be flushed")
		offer, err := n.Offer(ctx, today, ids(2, 20), store.Terms{MaxBytes: 1})
		require.NoError(t, err)
		requireExtent(t, ids(2, 10), offer.Logged)

		w.sleep(store.DefaultKeepLog + time.Second)
		require.Empty(t, n.files("data", ".log"))
		commits := n.Commits()
		n.powerCut()
		boot := n.start()
		require.False(t, boot.Damaged)
		require.Equal(t, commits, boot.Commits)
		n.checkWhole()
	})
}

func TestAStartDoesNotReadFlushedSegmentsOrParts(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{SegmentRows: 40})
		n.write(10)
		w.sleep(time.Second)
		logs := n.files("data", ".log")
		require.Len(t, logs, 10)
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Open {
				require.Contains(t, []string{"index", logs[9]}, op.Name)
			}
			return nil
		})
		n.start()
		n.disk.SetHook(nil)
		n.checkWhole()
	})
}
