package scan

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

func TestTwoTenantsDoNotKeepEveryScanFromTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := schedtest.InBubble()
		scans := newPool(rt, pace.NewShares(rt, 2), 2, (*memory.Pool)(nil).Class("scans", 1<<30))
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
