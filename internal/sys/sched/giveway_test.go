package sched_test

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func useSlice() {
	for began := time.Now(); time.Since(began) <= sched.Slice; {
		continue
	}
}

func TestGivingWayLetsInWhatHasArrivedFromTheNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer r.Close()
	defer w.Close()
	var served atomic.Int64
	go func() {
		for n, _ := r.Read([]byte{0}); n > 0; n, _ = r.Read([]byte{0}) {
			served.Add(1)
		}
	}()
	const requests = 100
	var first int
	for i := range int64(requests) {
		_, err := w.Write([]byte{0})
		require.NoError(t, err)
		useSlice()
		if sched.Real.GiveWay(time.Minute); served.Load() > i {
			first++
		}
	}
	require.Greater(t, first, requests/2) // the rest may lose their processor in a system call
}

func TestWorkThatGivesWayEndsOnProcessorsThatAreNeverIdle(*testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	var requests, work sync.WaitGroup
	for range 4 {
		requests.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
		work.Go(func() {
			for range 10 {
				useSlice()
				sched.Real.GiveWay(sched.Slice)
			}
		})
	}
	work.Wait()
	done.Store(true)
	requests.Wait()
}

func TestOnlyBackgroundWorkOnAnIdleProcessorIsSpare(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	spare := func(giveWay func()) time.Duration {
		before := sched.SpareTime(sched.Real)
		for range 50 {
			useSlice()
			giveWay()
		}
		return sched.SpareTime(sched.Real) - before
	}
	require.Positive(t, spare(func() { sched.Real.GiveWay(time.Minute) }))
	require.Zero(t, spare(func() { sched.LetOthersFirst(sched.Real, time.Minute) }))
	require.Zero(t, spare(func() { sched.Real.GiveWay(0) }), "its patience has run out")
}
