package sched

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CPUTime returns how long the process's threads have run. A simulated process has no measure of that, and says zero.
func CPUTime(rt Runtime) time.Duration {
	var used unix.Timespec
	if !Simulated(rt) {
		// Linux always has this clock. Reading it cannot block, and so need not wake the scheduler's monitor.
		_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	}
	return time.Duration(used.Nano())
}
