package quiet

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxClerks bounds the threads. Each has one commit at a time, and keeps it for as long as its disk hangs.
const maxClerks = 4

// Commit is a write, an fdatasync and another write behind the first. Each step is made only if those before it were whole.
type Commit struct {
	FD     int
	Offset int64
	// Before is not empty.
	Before, After []byte
}

// Outcome says how far a Commit got.
type Outcome struct {
	// Before and After are the bytes written. The fdatasync was made if all of Before were.
	Before, After int
	SyncErrno     syscall.Errno
}

// clerk is a thread that makes commits. To the scheduler it is in one endless system call, so it needs no processor
// and holds up nothing. Its client waits as it would for a socket.
type clerk struct {
	// A write to one of these eventfds passes commit and outcome to the other side.
	begun, ended uintptr
	endedFile    *os.File
	ends         syscall.RawConn

	commit  Commit
	outcome Outcome
}

var clerks struct {
	mu    sync.Mutex
	idle  []*clerk
	count atomic.Int64
}

// Threads returns how many tasks the scheduler counts as in a system call because they are clerks.
func Threads() int64 { return clerks.count.Load() }

// Do makes the commit, or reports false if there is no thread for it. The descriptor must stay open meanwhile.
func (c Commit) Do() (Outcome, bool) {
	k := takeClerk()
	if k == nil {
		return Outcome{}, false
	}
	k.commit, k.outcome = c, Outcome{}
	var begun bool
	// The wait cannot fail: the file is pollable, has no deadline, and is never closed.
	_ = k.ends.Read(func(uintptr) bool {
		if !begun {
			begun = true
			event(syscall.SYS_WRITE, k.begun)
			return false
		}
		return event(syscall.SYS_READ, k.ended)
	})
	outcome := k.outcome
	k.commit = Commit{}
	clerks.mu.Lock()
	defer clerks.mu.Unlock()
	clerks.idle = append(clerks.idle, k)
	return outcome, true
}

func takeClerk() *clerk {
	clerks.mu.Lock()
	defer clerks.mu.Unlock()
	if last := len(clerks.idle) - 1; last >= 0 {
		k := clerks.idle[last]
		clerks.idle = clerks.idle[:last]
		return k
	}
	if clerks.count.Load() == maxClerks {
		return nil
	}
	return newClerk()
}

// newClerk returns nil if the process is out of descriptors.
func newClerk() *clerk {
	ended, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	k := &clerk{ended: uintptr(ended), endedFile: os.NewFile(uintptr(ended), "clerk")}
	begun := -1
	if err = k.endedFile.SetReadDeadline(time.Time{}); err == nil { // it fails unless Go polls the file
		k.ends, _ = k.endedFile.SyscallConn()
		begun, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	}
	if err != nil {
		_ = k.endedFile.Close() // it has no data
		return nil
	}
	k.begun = uintptr(begun)
	clerks.count.Add(1)
	go k.serve()
	return k
}

// entersyscallblock gives up the caller's processor until exitsyscall. Go keeps it linkable: see go.dev/issue/67401.
//
//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

// serve has no processor. So it, and all that it calls, must not grow its stack, allocate, or store a pointer.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (k *clerk) serve() {
	entersyscallblock()
	for {
		if !event(syscall.SYS_READ, k.begun) {
			continue
		}
		c, o := &k.commit, &k.outcome
		if o.Before = pwrite(c.FD, c.Before, c.Offset); o.Before == len(c.Before) {
			for o.SyncErrno = syscall.EINTR; o.SyncErrno == syscall.EINTR; {
				_, _, o.SyncErrno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, uintptr(c.FD), 0, 0, 0, 0, 0)
			}
			if o.SyncErrno == 0 && len(c.After) > 0 {
				o.After = pwrite(c.FD, c.After, c.Offset+int64(o.Before))
			}
		}
		event(syscall.SYS_WRITE, k.ended)
	}
}

// pwrite returns how many bytes one call has written.
//
//go:nosplit
//go:norace
//go:nocheckptr
func pwrite(fd int, p []byte, offset int64) int {
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// event reads an eventfd or adds one to it, and reports whether it could.
//
//go:nosplit
//go:norace
//go:nocheckptr
func event(trap, fd uintptr) bool {
	count := uint64(1)
	_, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count), 0, 0, 0)
	return errno == 0
}
