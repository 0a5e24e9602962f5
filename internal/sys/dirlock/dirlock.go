// Package dirlock keeps two processes out of one directory, and records which process has it.
package dirlock

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	pidFile = "pid"
	// patience is how long Lock waits for a holder that is just exiting.
	patience = time.Second
	retry    = 2 * time.Millisecond
)

// Tests replace writeFile, since only root can corrupt an inode.
var writeFile = os.WriteFile

// Acquire is Lock, and also writes this process's id to dir/pid.
func Acquire(dir string) (release func(), err error) {
	unlock, err := Lock(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, pidFile)
	// The file cannot be written if its inode or sector is bad or the disk stays full, and the lock does not rest on it.
	if err := writePid(dir); err != nil && !disk.BadInode(err) && !disk.Full(err) && !errors.Is(err, unix.EIO) {
		unlock()
		return nil, err
	}
	return func() {
		_ = os.Remove(path) // Holder does not believe one that is left
		unlock()
	}, nil
}

// writePid takes its room from the directory's reserve, if the disk is full.
func writePid(path string) error {
	if readPid(path) == os.Getpid() {
		return nil // the process has restarted itself
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	for {
		err := writeFile(filepath.Join(path, pidFile), []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600)
		if !disk.Full(err) || !disk.HalveReserve(dir, 0) {
			return err
		}
	}
}

// Lock creates dir if needed and locks it, until release is called or the process ends.
func Lock(dir string) (release func(), err error) {
	if _, err := disk.OpenDir(dir); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(retry) {
		err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			break
		}
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		holder := "another process"
		if pid := readPid(dir); pid > 0 {
			holder = "process " + strconv.Itoa(pid)
		}
		err = fmt.Errorf("directory %s is already in use by %s", dir, holder)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return func() { _ = f.Close() }, nil
}

// Holder returns the id of the process that has dir locked, or 0 if none has.
// Unlike the pid file alone, it never names a process that has died.
func Holder(dir string) int {
	f, err := os.Open(dir)
	if err != nil {
		return 0
	}
	defer f.Close()
	if !errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return 0
	}
	return readPid(dir)
}

func readPid(dir string) int {
	text, _ := os.ReadFile(filepath.Join(dir, pidFile))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(pid, 0)
}
