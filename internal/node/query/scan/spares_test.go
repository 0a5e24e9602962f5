package scan

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

const scanBytes = 128 << 20

func TestTwoTenantsDoNotKeepEveryScanFromTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := schedtest.InBubble()
		scans := newPool(rt, pace.NewShares(rt, 2), 2, classOf(scanBytes))
		admitted := func(tenant string) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; ; count++ {
				if _, err := scans.admit(ctx, tenant, false); err != nil {
					return count
				}
			}
		}
		require.Equal(t, minScans, admitted("alone"))
		require.Equal(t, minScans/2, admitted("second"))
		for i := range minScans {
			require.Equal(t, 1, admitted(strconv.Itoa(i)))
		}
		require.Zero(t, admitted("past the spares"))
	})
}

func TestATenantsScansLeaveMemoryForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := schedtest.InBubble()
		scans := newPool(rt, pace.NewShares(rt, 2), 2, classOf(scanBytes))
		var releases []func()
		reserved := func(tenant string, bytes int64) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; ; count++ {
				release, err := scans.budget.reserve(ctx, tenant, bytes)
				if err != nil {
					return count
				}
				releases = append(releases, release)
			}
		}
		require.Equal(t, 4, reserved("first", scanBytes/8))
		require.Equal(t, 2, reserved("second", scanBytes/8))
		require.Equal(t, 1, reserved("third", scanBytes/8))
		require.Equal(t, 8, reserved("first", scanBytes/smallShare))
		for _, release := range releases {
			release()
		}
		require.Empty(t, scans.budget.byTenant)
		require.Equal(t, 1, reserved("first", 2*scanBytes), "one scan may have any size")
	})
}
