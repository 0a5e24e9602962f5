package sched

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Cores returns how many tasks the process can run at once.
func Cores() int { return min(Processors(), runtime.NumCPU()) }

// AddSpareProcessor gives Go one more processor than there are cores. A task keeps its processor through a short
// system call, so a log that is always in fsync would leave one core idle however much work waits.
// It does nothing if a setting or a container's quota holds the process to fewer cores than it sees.
func AddSpareProcessor() {
	if n := runtime.GOMAXPROCS(0); n > 1 && n == runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(n + 1)
	}
}

// CPUTime returns how long the process's threads have run. A simulated process has no measure of that, and says zero.
func CPUTime(rt Runtime) time.Duration {
	var used unix.Timespec
	if !Simulated(rt) {
		// Linux always has this clock. Reading it cannot block, and so need not wake the scheduler's monitor.
		_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	}
	return time.Duration(used.Nano())
}

// The run queue is looked at once in crowdGap at most, and counts as crowded for crowdedFor after it was seen to be.
const crowdGap, crowdedFor = 5 * time.Millisecond, 20 * time.Millisecond

var crowd struct{ lookedAt, until atomic.Int64 }

// Crowded reports whether more tasks want a core than there are. A simulated process has no measure of that, and assumes so.
// A narrowed one can be crowded too: under a quota or on a full host, it gets little CPU however much work it has.
func Crowded(rt Runtime) bool {
	if Simulated(rt) {
		return true
	}
	now := nanotime()
	if last := crowd.lookedAt.Load(); now-last >= int64(crowdGap) && crowd.lookedAt.CompareAndSwap(last, now) {
		tasks := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
		if metrics.Read(tasks); tasks[0].Value.Uint64()+tasks[1].Value.Uint64() > uint64(Cores()) {
			crowd.until.Store(now + int64(crowdedFor))
		}
	}
	return now < crowd.until.Load()
}
