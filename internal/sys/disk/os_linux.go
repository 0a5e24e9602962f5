package disk

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync is fdatasync, which makes the bytes and the size durable and leaves out
// only the timestamps. Overwriting a file in place then needs no journal commit.
func (f osFile) Sync() error {
	if err := f.call(fdatasync); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

// call makes a system call on the file's descriptor, again if it is interrupted.
func (f osFile) call(syscall func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = syscall(int(fd))
		}
	})
	return cmp.Or(closed, err)
}
