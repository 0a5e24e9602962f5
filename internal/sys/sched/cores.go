package sched

import (
	"os"
	"runtime"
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
