package store_test

import (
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
