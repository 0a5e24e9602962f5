// Package quiet makes system calls without waking Go's monitor thread.
//
// That thread sleeps while the process is idle. Any ordinary system call wakes it, and it then looks round every 20 µs
// for as long as a task runs or is in a call. On a node that is mostly idle, that was two thirds of all thread switches.
//
// A call that the scheduler does not know of must never block, since the collector would wait for it with every task
// stopped. So sockets and memory are used directly, and disks only from a thread apart. journal/fewer-wake-ups.md has the figures.
package quiet

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// MaxBytes is the most that is copied without telling the scheduler.
const MaxBytes = 64 << 10

var on atomic.Bool

// Set says whether the process has so little to do that quiet calls pay. At first it has not.
func Set(quiet bool) { on.Store(quiet) }

// On reports what was last Set.
func On() bool { return on.Load() }

// Suits reports whether p should be read or written quietly.
func Suits(p []byte) bool { return len(p) > 0 && len(p) <= MaxBytes && On() }

// transfer reads or writes p, which is not empty. The offset matters only to calls that take one.
func transfer(trap, fd uintptr, p []byte, offset int64) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// WriteMemory writes to a file on a tmpfs, and returns how many bytes it took.
func WriteMemory(fd int, p []byte, offset int64) int {
	n, _ := transfer(syscall.SYS_PWRITE64, uintptr(fd), p, offset)
	return n
}
