package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestTheInputsOfAMergeAreNotDeletedOneSyncAtATime(t *testing.T) {
	const inputs, syncTime = 160, 30 * time.Millisecond
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		for range inputs {
			n.write(1)
			n.flush()
		}
		require.Len(t, n.files("bucket", ".part"), inputs)
		n.disk.SetFaults(simdisk.Faults{SyncDelay: syncTime})
		require.NoError(t, n.compact(1))
		w.sleep(inputs / 4 * syncTime)
		require.Len(t, n.files("bucket", ".part"), 1)
	})
}

func TestADeletionThatFailsIsNotTriedAgainWithEachNewOne(t *testing.T) {
	const merges = 20
	simulate(t, 1, func(w *world) {
		n, tries := w.started(store.Config{}), 0
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind != simdisk.Remove || !strings.HasSuffix(op.Name, ".part") {
				return nil
			}
			tries++
			return syscall.EMFILE
		})
		for range merges {
			n.write(1)
			n.flush()
			n.write(1)
			n.flush()
			require.NoError(t, n.compact(1))
			w.sleep(time.Millisecond)
		}
		require.LessOrEqual(t, tries, 3*merges, "once for each input")
		n.disk.SetHook(nil)
		w.sleep(2 * time.Second)
		require.Len(t, n.files("bucket", ".part"), 1)
	})
}
