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
