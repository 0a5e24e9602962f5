package store_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// A paced write ends with its context's error, as when a fetch loses its source.
func TestAWriteThatWasGivenUpIsNoFailureOfTheDisk(t *testing.T) {
	for cause, failed := range map[error]bool{context.Canceled: false, context.DeadlineExceeded: false, syscall.EIO: true} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.flushed(3)
			n.failParts(simdisk.Write, cause)
			require.ErrorIs(t, n.compact(1), cause)
			require.Equal(t, failed, n.WriteFailure(time.Second, true) != nil, cause)
		})
	}
}

// The next attempt takes as long again to fail, so the failure must count until then.
func TestAFlushThatHungIsAFailureUntilOneEnds(t *testing.T) {
	simulate(t, 1, func(w *world) {
		stuck := simdisk.New(1)
		stuck.SetHook(func(simdisk.Op) error { w.sleep(time.Hour); return nil })
		_, hung := disk.Impatient(stuck.Dir(w.main, "dir"), w.main).Open("file")
		n := w.started(store.Config{FlushInterval: time.Second})
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir != "bucket" || op.Kind != simdisk.Write {
				return nil
			}
			w.sleep(disk.Patience)
			return hung
		})
		n.write(1)
		w.sleep(2 * time.Minute)
		for range 60 {
			w.sleep(time.Second)
			require.Error(t, n.WriteFailure(3*time.Second, true))
		}
		n.disk.SetHook(nil)
		w.sleep(time.Minute)
		require.NoError(t, n.WriteFailure(3*time.Second, true))
	})
}
