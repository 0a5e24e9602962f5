package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestKnownALongScanDoesNotWaitForAnotherTenants(t *testing.T) {
	known.Fails(t, "one-tenant-keeps-long-place", "second has no place", func(t *testing.T) {
		scans := newPool(sched.Real, pace.NewShares(sched.Real, 2), 2, classOf(scanBytes))
		for _, tenant := range []string{"first", "second"} {
			place, err := scans.long.TakeWithin(t.Context(), tenant, 100*time.Millisecond)
			require.NoError(t, err)
			require.True(t, place.Held(), "%s has no place", tenant)
		}
	})
}
