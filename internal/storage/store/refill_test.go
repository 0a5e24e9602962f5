package store_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
)

// stoppedWithAKeptLog returns a killed node with five writes, each in a part and a segment of its own.
// The index lists only the last segment.
func (w *world) stoppedWithAKeptLog() (n *node, firstPart string) {
	n = w.started(store.Config{SegmentRows: 40})
	for i := range 5 {
		n.write(1)
		if n.flush(); i == 0 {
			firstPart = n.files("bucket", "")[0]
		}
	}
	w.sleep(time.Second)
	n.kill()
	require.Len(w.t, n.files("data", ".log"), 5)
	return n, firstPart
}

func TestAStartKeepsTheFlushedLogOfAPartLostMeanwhile(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Delete("bucket", firstPart)
		n.start()
		n.powerCut()
		require.False(t, n.start().Damaged)
		w.sleep(time.Second)

		refilled, err := n.Refill(ctx, today, n.wants())
		require.NoError(t, err)
		requireExtent(t, ids(1, 1), refilled)
		n.checkWhole()
		n.flushed(1)
		n.start()
		n.checkWhole()
	})
}

func TestAPartFoundRottenAfterAStartIsRefilled(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Flip("bucket", firstPart, 20)
		n.start()
		w.sleep(time.Minute)
		_, err := n.Scrub(ctx)
		require.NoError(t, err)
		lost := n.wants()
		require.False(t, lost.IsEmpty())

		refilled, err := n.Refill(ctx, today, lost)
		require.NoError(t, err)
		requireExtent(t, lost, refilled)
		n.checkWhole()
	})
}

func TestTheFlushedLogOfAnEarlierStartExpiresUnread(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _ := w.stoppedWithAKeptLog()
		first := n.files("data", ".log")[0]
		n.disk.SetHook(func(op simdisk.Op) error {
			require.True(t, op.Name != first || op.Kind == simdisk.Remove, "%+v", op)
			return nil
		})
		n.start()
		w.sleep(time.Hour)
		require.NotContains(t, n.files("data", ".log"), first)
		n.judge(kept.Safe) // for the one that was being written
		require.Empty(t, n.files("data", ".log"))
	})
}

func TestAStartDeletesTheFlushedLogToMakeRoom(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _ := w.stoppedWithAKeptLog()
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && len(n.files("data", ".log")) > 1 {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(t, n.tryOpen())
		require.ErrorIs(t, n.tryBegin(false), syscall.ENOSPC)
		require.NoError(t, n.tryBegin(false))
		n.checkWhole()
	})
}
