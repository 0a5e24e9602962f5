package member

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAnOutdatedBeatStaysOpenUntilTheNextHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := &beatCalls{rt: sched.Real, tasks: sched.NewGroup(sched.Real), hangUp: func() {}}
		changed := make(chan struct{})
		close(changed)
		var open, overlaps atomic.Int32
		for range 3 {
			require.False(t, calls.next(t.Context(), changed, func(ctx context.Context) {
				overlaps.Add(open.Add(1) - 1)
				<-ctx.Done()
				open.Add(-1)
			}))
			time.Sleep(time.Second) // a busy node makes its next report
			require.EqualValues(t, 1, open.Load())
		}
		require.EqualValues(t, 2, overlaps.Load())
		require.True(t, calls.next(t.Context(), changed, func(context.Context) {}))
	})
}
