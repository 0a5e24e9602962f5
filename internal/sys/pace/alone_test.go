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

// A node that has just started only passes its clients' requests on, and so has neither commits nor queries.
func TestAColdNodeGivesWayBeforeItsFirstCommit(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		rt := &watchedWay{Runtime: p}
		budget := pace.New(pace.Config{Runtime: rt})
		givesWay := func(class pace.Class) bool {
			rt.gave = false
			budget.Yield(class)
			return rt.gave
		}
		require.False(t, givesWay(pace.Flush))
		budget.Cold(2 * time.Second)
		require.True(t, givesWay(pace.Flush), "replay must not hold up the heal")
		require.False(t, givesWay(pace.TwoCopies))
		budget.Shares.Standing("acme")
		require.True(t, givesWay(pace.TwoCopies))
		require.True(t, givesWay(pace.Blocking))

		require.True(t, budget.Bypassed())
		budget.Queried()
		require.False(t, budget.Bypassed())
	}))
}

func TestLongWorkWithoutATurnGivesWayOnlyToOtherTenants(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		rt := &watchedWay{Runtime: p}
		shares := pace.NewShares(rt, 4)
		givesWayAfter := func(d time.Duration) bool {
			yield := shares.Yielder("acme")
			sched.Sleep(context.Background(), p, d)
			rt.gave = false
			yield()
			return rt.gave
		}
		require.False(t, givesWayAfter(time.Second))
		shares.Standing("other")
		require.False(t, givesWayAfter(2*time.Millisecond))
		require.True(t, givesWayAfter(10*time.Millisecond))
	}))
}
