package sched_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAnIdleProcessIsNarrowedAndWorkWidensIt(t *testing.T) {
	const full = 8 // so many that only a Pulse ends quiet calls for one busy task
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(full))
	cores := sched.Cores()
	ctx, cancel := context.WithCancel(t.Context())
	tasks := sched.NewGroup(sched.Real)
	tasks.Go(func() { sched.FitWidth(ctx) })
	defer tasks.Wait()
	defer cancel()

	awaitNarrow := func() {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 && quiet.On() }, time.Minute, 50*time.Millisecond)
	}
	awaitNarrow()
	require.Equal(t, cores, sched.Cores(), "budgets are still sized for all processors")

	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) < full || quiet.On(); sched.Pulse() {
		require.True(t, time.Now().Before(deadline), "it was never widened")
	}
	awaitNarrow()

	// These take too little time to widen it by their load.
	require.Eventually(t, func() bool {
		runtime.GC()
		return runtime.GOMAXPROCS(0) == full
	}, time.Minute, 300*time.Millisecond)

	cancel()
	tasks.Wait()
	require.Equal(t, full, runtime.GOMAXPROCS(0))
	require.False(t, quiet.On())
}

func TestANarrowedProcessCanBeCrowded(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	ctx, cancel := context.WithCancel(t.Context())
	tasks := sched.NewGroup(sched.Real)
	tasks.Go(func() { sched.FitWidth(ctx) })
	defer tasks.Wait()
	defer cancel()
	require.Eventually(t, func() bool {
		for range 100 * sched.Cores() {
			go runtime.Gosched()
		}
		return sched.IsNarrowed() && sched.Crowded(sched.Real)
	}, time.Minute, 50*time.Millisecond)
}

// It comes last, since the process then stays wide for a while.
func TestLateWorkKeepsAnIdleProcessWide(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	ctx, cancel := context.WithCancel(t.Context())
	tasks := sched.NewGroup(sched.Real)
	tasks.Go(func() { sched.FitWidth(ctx) })
	defer tasks.Wait()
	defer cancel()
	require.Eventually(t, sched.IsNarrowed, time.Minute, 50*time.Millisecond)
	sched.NoteBehind()
	require.Eventually(t, func() bool { return !sched.IsNarrowed() }, time.Minute, time.Millisecond)
	require.Never(t, sched.IsNarrowed, time.Second, 50*time.Millisecond)
	require.Eventually(t, func() bool { return quiet.On() && !sched.IsNarrowed() }, time.Minute, 50*time.Millisecond, "its calls are quiet all the same")
}
