package disk

import (
	"context"
	"errors"
	"io/fs"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

const (
	// pageBytes is the unit in which the kernel writes a file back.
	pageBytes = 4 << 10
	// syncBytes is about what a new file's inode and name cost the disk.
	syncBytes = 16 << 10
	// maxRestBytes is the most that is left for the sync to write. More would hold room at the disk while it flushes.
	maxRestBytes = 128 << 10
)

// Bulk returns f for being written from start to end, by one task, and then synced. Left to that fsync,
// megabytes would reach the disk in a burst and the log's commits would queue behind them. So the file is
// written back as it grows, at the pace of the background work of ctx.
func Bulk(ctx context.Context, f File) File {
	if f, ok := f.(osFile); ok {
		return &bulkFile{osFile: f, ctx: ctx}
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
	ctx       context.Context //nolint:containedctx // a File's methods take none
	skipCache bool
	// length has been written, and handed of it given to pieces.
	length, handed int64
	pieces         errgroup.Group
}

// WriteAt writes a piece at a time, because the kernel writes back together what was written together.
func (f *bulkFile) WriteAt(p []byte, offset int64) (written int, err error) {
	for written < len(p) && err == nil {
		at := offset + int64(written)
		end := max(f.handed+pace.WriteBytes(f.ctx), at+pageBytes) / pageBytes * pageBytes
		var n int
		n, err = f.osFile.WriteAt(p[written:min(len(p), int(end-offset))], at)
		written, f.length = written+n, at+int64(n)
		if f.length == end && err == nil {
			err = f.writeBack(f.handed, end-f.handed)
			f.handed = end
		}
	}
	return written, err
}

func (f *bulkFile) writeBack(offset, bytes int64) error {
	done, err := pace.Write(f.ctx, bytes)
	if err != nil {
		return err
	}
	f.pieces.Go(func() error {
		err := f.call(func(fd int) error {
			return unix.SyncFileRange(fd, offset, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
		if done(); f.skipCache {
			_ = f.call(func(fd int) error { return unix.Fadvise(fd, offset, bytes, unix.FADV_DONTNEED) }) // only advice
		}
		return err
	})
	return nil
}

// Sync also fails if a piece did: the kernel reports a failed write once, to whoever waits first.
func (f *bulkFile) Sync() error {
	if rest := f.length - f.handed; rest > maxRestBytes {
		if err := f.writeBack(f.handed, rest); err != nil {
			return err
		}
		f.handed = f.length
	}
	if err := f.pieces.Wait(); err != nil && !errors.Is(err, unix.ENOSYS) { // some sandboxes lack the call
		return &fs.PathError{Op: "write back", Path: f.Name(), Err: err}
	}
	done, err := pace.Write(f.ctx, f.length-f.handed+syncBytes)
	if err != nil {
		return err
	}
	defer done()
	return f.osFile.Sync()
}
