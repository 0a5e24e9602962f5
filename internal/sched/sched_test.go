package sched_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sched"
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

func TestASemaphoreGivesUpWithItsContext(t *testing.T) {
	lock := sched.NewSemaphore(sched.Real, 1)
	require.NoError(t, lock.Acquire(t.Context()))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, lock.Acquire(ended))
	lock.Release()
	require.NoError(t, lock.Acquire(t.Context()))
}
