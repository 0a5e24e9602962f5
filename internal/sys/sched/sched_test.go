package sched_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestPausesDoubleUpToTheLast(t *testing.T) {
	var b sched.Backoff
	for _, want := range []time.Duration{3, 6, 12, 20, 20} {
		assert.Equal(t, want, b.Next(3, 20))
	}
	assert.EqualValues(t, 2, b.Next(3, 2), "a lower limit holds at once")
}

func TestNoCallBeginsAfterTheFirstError(t *testing.T) {
	var first sched.FirstError
	var called []int
	err := first.Each(sched.Real, 5, 1, func(i int) error {
		called = append(called, i)
		if i == 2 {
			return io.EOF
		}
		return nil
	})
	require.Same(t, io.EOF, err)
	require.Equal(t, []int{0, 1, 2}, called)

	first.Set(errors.New("later"))
	require.Same(t, io.EOF, first.Err())
}

// Past the year 2157, package time measures by the wall clock. Only in a bubble can a test move its clocks.
func TestUptimeDoesNotRestOnPackageTime(t *testing.T) {
	before := sched.Real.Uptime()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)))
		require.InDelta(t, 0, (sched.Real.Uptime() - before).Hours(), 1)
	})
	time.Sleep(time.Millisecond)
	require.GreaterOrEqual(t, sched.Real.Uptime()-before, time.Millisecond)
}
