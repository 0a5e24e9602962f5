package pace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// watchedWay notes that work has given way.
type watchedWay struct {
	sched.Runtime
	gave bool
}

func (w *watchedWay) GiveWay(time.Duration) { w.gave = true }

func TestASparedNodeGivesWayOnlyWhileItHasClients(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		rt := &watchedWay{Runtime: p}
		budget := pace.New(pace.Config{Runtime: rt})
		givesWay := func() bool {
			rt.gave = false
			budget.Committed(time.Millisecond)
			budget.Yield(pace.TwoCopies)
			return rt.gave
		}
		require.True(t, givesWay())
		budget.Spared(2 * time.Second)
		require.False(t, givesWay())
		budget.Shares.Standing("acme")
		require.True(t, givesWay())
		sched.Sleep(context.Background(), p, time.Second)
		require.False(t, givesWay())
		sched.Sleep(context.Background(), p, 2*time.Second)
		require.True(t, givesWay())
	}))
}
