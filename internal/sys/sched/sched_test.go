package sched_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestWaitSaysWhetherItReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal := sched.NewSignal()
		signal.Notify()
		signal.Notify()
		require.True(t, sched.Real.Wait(t.Context(), signal, 0))
		require.False(t, sched.Real.Wait(t.Context(), signal, time.Hour), "two notifications count as one")

		ctx, cancel := sched.Real.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.False(t, sched.Real.Wait(ctx, signal, sched.Forever))
		require.False(t, sched.Sleep(ctx, sched.Real, time.Hour))
	})
}

func TestEachKeepsToItsWidthAndJoinsErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure, start := errors.New("seven"), time.Now()
		var calls atomic.Int64
		err := sched.Each(sched.Real, 12, 3, func(i int) error {
			calls.Add(1)
			time.Sleep(time.Second)
			if i == 7 {
				return failure
			}
			return nil
		})
		require.ErrorIs(t, err, failure)
		require.EqualValues(t, 12, calls.Load())
		require.Equal(t, 4*time.Second, time.Since(start))
	})
}

func TestReusingRunsAnyNumberOfTasksAtOnce(t *testing.T) {
	const tasks = 200
	for range 3 {
		var begun sync.WaitGroup
		begun.Add(tasks)
		require.NoError(t, sched.Each(sched.Reusing, tasks, tasks, func(int) error {
			begun.Done()
			begun.Wait()
			return nil
		}))
	}
}

func TestASemaphoreGivesUpWithItsContext(t *testing.T) {
	lock := sched.NewSemaphore(sched.Real, 1)
	require.NoError(t, lock.Acquire(t.Context()))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, lock.Acquire(ended))
	lock.Release()
	require.NoError(t, lock.Acquire(t.Context()))
}

func TestAheadKeepsOrderAndLeavesNothingRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started, running atomic.Int64
		uneven := func(ctx context.Context, i int) (int, error) {
			started.Add(1)
			running.Add(1)
			defer running.Add(-1)
			sched.Sleep(ctx, sched.Real, time.Duration(i%3*i+1)*time.Hour)
			return i, ctx.Err()
		}
		var got []int
		var last time.Time
		for i, err := range sched.Ahead(t.Context(), sched.Real, 10, 3, uneven) {
			require.NoError(t, err)
			if got, last = append(got, i), time.Now(); i == 3 {
				break
			}
		}
		require.Equal(t, []int{0, 1, 2, 3}, got)
		require.EqualValues(t, 6, started.Load())
		require.Zero(t, running.Load())
		require.Equal(t, last, time.Now(), "the rest were cancelled")
	})
}
