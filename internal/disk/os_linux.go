package disk

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// writebackBytes is the unit in which a growing file is handed to the disk.
const writebackBytes = 1 << 20

// WriteAt starts writing back each whole unit of the file as soon as it is
// complete. Left to one fsync, a large part would reach the disk in a burst,
// and the log's commits would queue behind it.
func (f osFile) WriteAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		end := (offset+int64(n))/writebackBytes*writebackBytes + writebackBytes
		var wrote int
		wrote, err = f.File.WriteAt(p[n:min(int64(len(p)), end-offset)], offset+int64(n))
		if n += wrote; offset+int64(n) == end {
			// This neither waits for the disk nor takes its errors away from Sync.
			_ = f.call(func(fd int) error {
				return unix.SyncFileRange(fd, end-writebackBytes, writebackBytes, unix.SYNC_FILE_RANGE_WRITE)
			})
		}
	}
	return n, err
}

// Sync is fdatasync, which makes the bytes and the size durable and leaves out
// only the timestamps. Overwriting a file in place then needs no journal commit.
func (f osFile) Sync() error {
	if err := f.call(unix.Fdatasync); err != nil {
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
