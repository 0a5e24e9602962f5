package sched

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPUTime returns how long the process's threads have run. A simulated process has no measure of that, and says zero.
func CPUTime(rt Runtime) time.Duration {
	var used unix.Timespec
	if !Simulated(rt) {
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Linux always has this clock
	}
	return time.Duration(used.Nano())
}
