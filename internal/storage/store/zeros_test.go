package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestASlowDiskGetsItsLogsZerosInSmallSteps(t *testing.T) {
	largestStep := func(syncTime time.Duration) (largest int64) {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.disk.SetFaults(simdisk.Faults{SyncDelay: syncTime})
			var last int64
			for range 2000 {
				n.write(1)
				for _, e := range n.disk.Files("data") {
					if strings.HasSuffix(e.Name, ".log") {
						largest, last = max(largest, e.Size-last), e.Size
					}
				}
			}
		})
		return largest
	}
	require.Greater(t, largestStep(time.Millisecond), int64(128<<10))
	require.Less(t, largestStep(50*time.Millisecond), int64(40<<10))
}
