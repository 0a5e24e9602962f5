package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestACheckpointOfTheIndexWaitsForARepairToEnd(t *testing.T) {
	simulate(t, 1, func(w *world) {
		const edits, editBytes = 20, 64 << 10
		budget := pace.New(pace.Config{Runtime: w.main})
		n := w.started(store.Config{Budget: budget})
		indexBytes := func() int64 {
			entries, err := n.cfg.Dir.List()
			require.NoError(t, err)
			return entries[slices.IndexFunc(entries, func(e disk.Entry) bool { return e.Name == index.FileName })].Size
		}
		budget.For(ctx, pace.TwoCopies)
		for range edits {
			require.NoError(t, n.SetMeta(ctx, make([]byte, editBytes)))
		}
		require.Greater(t, indexBytes(), int64(edits*editBytes))
		w.sleep(time.Minute)
		require.NoError(t, n.SetMeta(ctx, nil))
		require.Less(t, indexBytes(), int64(2*editBytes))
	})
}

// largeBytes is the size of a value that makes a checkpoint large, and two of which make one due.
const largeBytes = 300 << 10

func isCheckpoint(op simdisk.Op) bool {
	return strings.HasPrefix(op.Name, index.FileName) && strings.HasSuffix(op.Name, wal.TempSuffix)
}

func numbered(i int) []byte { return fmt.Append(nil, i) }

func TestCommitsAndEditsDoNotWaitForALargeCheckpoint(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{SegmentRows: 80})
		for range 4 {
			require.NoError(t, n.SetShelves(ctx, make([]byte, largeBytes)))
		}
		var slow bool
		var created string
		n.disk.SetHook(func(op simdisk.Op) error {
			if isCheckpoint(op) && op.Kind == simdisk.Create {
				created = op.Name
			}
			if op.Name == created && op.Kind == simdisk.Write && !slow {
				slow = true
				sched.Sleep(ctx, n.process, time.Minute)
			}
			return nil
		})
		for i := range 100 {
			began := w.main.Uptime()
			require.NoError(t, n.SetMeta(ctx, numbered(i)))
			n.write(1)
			require.Less(t, w.main.Uptime()-began, time.Second)
			w.sleep(time.Second)
		}
		require.True(t, slow)
		require.Less(t, len(n.disk.Bytes("data", index.FileName)), 2*largeBytes)
		n.powerCut()
		boot := n.start()
		require.False(t, boot.Damaged)
		require.Equal(t, numbered(99), boot.Meta)
		require.Len(t, boot.Shelves, largeBytes)
		n.checkWhole()
	})
}

// editBesideCheckpoints makes several large checkpoints due. It returns the number in the last value that was stored.
func editBesideCheckpoints(n *node, goOn bool) (last int) {
	for i := 1; i <= 6; i++ {
		err := n.SetMeta(ctx, append(make([]byte, largeBytes), byte(i)))
		if err == nil {
			last = i
			err = errors.Join(n.append(n.newWrite(today, extent.All, 30)), n.Flush(ctx, extent.All))
		}
		if err != nil && !goOn {
			break
		}
	}
	return last
}

func (n *node) checkEdits(last int) {
	commits := n.Commits()
	n.disk.SetHook(nil)
	n.disk.SetFaults(simdisk.Faults{})
	if meta := n.start().Meta; last > 0 {
		require.GreaterOrEqual(n.t, int(meta[largeBytes]), last, "seed %d", n.seed)
	}
	require.False(n.t, n.Boot().Damaged, "seed %d", n.seed)
	require.NoError(n.t, n.SetMeta(ctx, nil))
	n.checkRecovered(commits)
}

func TestAPowerCutAtEachStepOfALargeCheckpoint(t *testing.T) {
	t.Parallel()
	var installs int
	for step, crashed := 1, true; crashed; step++ {
		simulate(t, uint64(step), func(w *world) {
			n := w.started(crashConfig)
			n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond, SyncLatency: 5 * time.Millisecond})
			left := step
			crashed, installs = false, 0
			n.disk.SetHook(func(op simdisk.Op) error {
				if isCheckpoint(op) && op.Kind == simdisk.Rename {
					installs++
				}
				if isCheckpoint(op) || op.Name == index.FileName || op.Kind == simdisk.SyncDir && op.Dir == "data" {
					if left--; left == 0 {
						crashed = true
						n.disk.PowerCut()
					}
				}
				return nil
			})
			n.checkEdits(editBesideCheckpoints(n, false))
		})
	}
	require.GreaterOrEqual(t, installs, 2)
}

func TestLargeCheckpointsOnAFailingDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		simulate(t, seed, func(w *world) {
			n := w.started(crashConfig)
			n.disk.SetFaults(simdisk.Faults{WriteError: 0.04, SyncError: 0.04, Latency: time.Millisecond, SyncLatency: 5 * time.Millisecond})
			last := editBesideCheckpoints(n, true)
			n.powerCut()
			n.checkEdits(last)
		})
	}
}
