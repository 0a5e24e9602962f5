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
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fdatasync(int(fd))
		}
	})
	if err = cmp.Or(closed, err); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
