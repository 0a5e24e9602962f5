package sched

import (
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Go never ends a thread, and a process that cannot start one dies.
func TestGivingWayOnABusyMachineStartsFewThreads(t *testing.T) {
	const tasks = 400
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer func(usual func()) { schedYield = usual }(schedYield)
	schedYield = func() { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(300*time.Millisecond))), nil) }
	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	var work sync.WaitGroup
	for range tasks {
		work.Go(func() { Real.GiveWay(Slice) })
	}
	work.Wait()
	require.Less(t, threads.Count()-before, tasks/8)
}

// On a busy machine each yield gives the core to another process. The race detector makes pools lose what is put in them.
func TestATaskYieldsItsCoreAtMostOnceInASlice(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(usual func()) { schedYield = usual }(schedYield)
	var yields int
	schedYield = func() { yields++ }
	runtime.GC() // two collections empty the pool of other tests' turns
	runtime.GC()
	began := time.Now()
	for range 10_000 {
		Real.GiveWay(Slice)
	}
	require.LessOrEqual(t, yields, int(time.Since(began)/Slice)+1)
}
