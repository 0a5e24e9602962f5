package disk

import (
	"errors"
	"io/fs"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// unitBytes is the size of the pieces in which a bulk file is handed to the disk.
	unitBytes = 1 << 20
	// unitsInFlight is how many of them a process has at the disk at once. It is
	// enough to keep the disk busy, and all that a commit to the log can find ahead of it.
	unitsInFlight = 3
)

var inFlight = make(chan struct{}, unitsInFlight)

// Bulk returns f for being written from start to end, by one task, and then synced. Left
// to that fsync, megabytes would reach the disk in a burst and the log's commits would queue
// behind them, so the file is written back as it grows, and a write waits if the disk is behind.
func Bulk(f File) File {
	if f, ok := f.(osFile); ok {
		return &bulkFile{osFile: f}
	}
	return f
}

// SkipCache has a Bulk file that is still empty give up its memory as it reaches
// the disk. A long copy then reuses a few pages, and displaces nothing.
func SkipCache(f File) {
	if f, ok := f.(*bulkFile); ok {
		f.skipCache = true
	}
}

type bulkFile struct {
	osFile
	skipCache bool
	// handed is the length that has been given to units.
	handed int64
	units  errgroup.Group
}

func (f *bulkFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.osFile.WriteAt(p, offset)
	for ; f.handed+unitBytes <= offset+int64(n); f.handed += unitBytes {
		f.writeBack(f.handed)
	}
	return n, err
}

func (f *bulkFile) writeBack(offset int64) {
	inFlight <- struct{}{}
	f.units.Go(func() error {
		err := f.call(func(fd int) error {
			return unix.SyncFileRange(fd, offset, unitBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
		if <-inFlight; f.skipCache {
			_ = f.call(func(fd int) error { return unix.Fadvise(fd, offset, unitBytes, unix.FADV_DONTNEED) }) // only advice
		}
		return err
	})
}

// Sync also fails if a unit did: the kernel reports a failed write once, to whoever waits first.
func (f *bulkFile) Sync() error {
	if err := f.units.Wait(); err != nil && !errors.Is(err, unix.ENOSYS) { // some sandboxes lack the call
		return &fs.PathError{Op: "write back", Path: f.Name(), Err: err}
	}
	return f.osFile.Sync()
}
