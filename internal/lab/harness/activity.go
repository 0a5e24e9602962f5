package harness

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file asks the kernel what a process is doing.

// Doing reports whether any thread of a process is running or waits for a CPU, and whether any is blocked on a disk.
func Doing(pid int) (computing, onDisk bool) {
	threads, _ := procfs.AllThreads(pid) // one that has ended does neither
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			computing, onDisk = computing || stat.State == "R", onDisk || stat.State == "D"
		}
	}
	return computing, onDisk
}

// Sent has the bytes that some TCP connections have delivered, by their sockets' names.
type Sent map[string]int64

// SentBy returns what the open connections of a child process have delivered.
func SentBy(pid int) (Sent, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	fds, err := p.FileDescriptors()
	if err != nil {
		return nil, err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(process)
	sent := Sent{}
	for _, fd := range fds {
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd)) // it may have been closed
		if !strings.HasPrefix(name, "socket:") {
			continue
		}
		socket, err := unix.PidfdGetfd(process, int(fd), 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return nil, err
		}
		if info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sent[name] = int64(info.Bytes_acked)
		}
		_ = unix.Close(socket) // only a copy
	}
	return sent, nil
}

// Since returns the bytes delivered after an earlier reading. It misses connections that have been closed meanwhile.
func (s Sent) Since(before Sent) (bytes int64) {
	for name, total := range s {
		bytes += total - before[name]
	}
	return bytes
}
