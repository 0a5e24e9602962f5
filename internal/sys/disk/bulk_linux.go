package disk

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// pageBytes is the unit in which the kernel writes a file back.
	pageBytes = 4 << 10
	// syncBytes is about what a new file's inode and name cost the disk.
	syncBytes = 16 << 10
	// maxRestBytes is the most that is left for the sync to write. More would hold room at the disk while it flushes.
	maxRestBytes = 128 << 10
	// leastDirectBytes is the smallest piece that is written directly. Those go one at a time, so small ones would leave a slow disk to the commits.
	leastDirectBytes = 128 << 10
)

// Bulk returns f for being written from start to end, by one task, and then synced. Left to that fsync,
// megabytes would reach the disk in a burst and the log's commits would queue behind them. So the file is
// written back as it grows, at the pace of the background work of ctx. Such work gives the file up if a call hangs.
func Bulk(ctx context.Context, f File) File {
	if f, ok := f.(osFile); ok {
		return &bulkFile{osFile: f, ctx: ctx}
	}
	return f
}

// SkipCache has a Bulk file that is still empty written past the page cache, which halves the cost of a copy and displaces nothing.
// If the file system or the lack of a stage does not allow that, a piece gives up its pages as it reaches the disk.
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

	// stage, unless it is nil, has the bytes from handed on, which are not in the file yet.
	stage []byte
	// direct is the file opened for direct writes, once one has been needed. indirect says that those are refused.
	direct   *os.File
	indirect atomic.Bool
}

// bulkCalls is apart from osCalls, so that a disk whose writes hang stops no look-up on another.
var bulkCalls = newWaiter(sched.Real)

// limited makes one call to the kernel. Waiting for the budget is no part of that.
func (f *bulkFile) limited(call func() error) error {
	if !pace.IsBackground(f.ctx) {
		return call()
	}
	return bulkCalls.call("write", f.Name(), call)
}

// put writes p through one of the file's descriptors.
func (f *bulkFile) put(to *os.File, p []byte, offset int64) error {
	return f.limited(func() error {
		_, err := to.WriteAt(p, offset)
		return err
	})
}

// WriteAt writes a piece at a time, because the kernel writes back together what was written together.
func (f *bulkFile) WriteAt(p []byte, offset int64) (written int, err error) {
	for written < len(p) && err == nil {
		at := offset + int64(written)
		piece := min(pace.WriteBytes(f.ctx), stageBytes)
		if f.skipCache && piece >= leastDirectBytes && at == f.handed && f.stage == nil && !f.indirect.Load() {
			f.stage = stages.take()
		}
		end := max(f.handed+piece, at+pageBytes) / pageBytes * pageBytes
		some := p[written:min(len(p), int(end-offset))]
		if f.stage != nil {
			f.stage = append(f.stage, some...)
		} else if err := f.put(f.File, some, at); err != nil {
			return written, err
		}
		written, f.length = written+len(some), at+int64(len(some))
		if f.length == end {
			if f.stage != nil {
				err = f.writeDirectly()
			} else {
				err = f.writeBack(f.handed, end-f.handed)
			}
			f.handed = end
		}
	}
	return written, err
}

// writeDirectly sends the stage on its way. It first waits for the last one, since the kernel extends a file one write at a time.
func (f *bulkFile) writeDirectly() error {
	if err := f.awaitPieces(); err != nil {
		return err
	}
	if f.direct == nil {
		f.direct, _ = os.OpenFile(f.Name(), os.O_WRONLY|unix.O_DIRECT, 0) // a nil file refuses the write below
	}
	done, err := pace.Write(f.ctx, int64(len(f.stage)))
	if err != nil {
		return err
	}
	stage, offset, direct := f.stage, f.handed, f.direct
	f.stage = nil
	f.pieces.Go(func() error {
		defer stages.give(stage)
		defer done()
		defer countWritten(f.ctx, int64(len(stage)))
		err := f.put(direct, stage, offset)
		if errors.Is(err, unix.EINVAL) || errors.Is(err, fs.ErrInvalid) {
			f.indirect.Store(true)
			err = f.put(f.File, stage, offset)
		}
		return err
	})
	return nil
}

func (f *bulkFile) awaitPieces() error {
	if err := f.pieces.Wait(); err != nil {
		return &fs.PathError{Op: "write back", Path: f.Name(), Err: err}
	}
	return nil
}

// unstage puts a last, short piece in the page cache.
func (f *bulkFile) unstage() error {
	stage := f.stage
	if stage == nil {
		return nil
	}
	f.stage = nil
	defer stages.give(stage)
	return f.put(f.File, stage, f.length-int64(len(stage)))
}

func (f *bulkFile) Close() error {
	err := f.unstage()
	if f.direct != nil {
		err = errors.Join(err, f.awaitPieces(), f.direct.Close())
	}
	return errors.Join(err, f.osFile.Close())
}

func (f *bulkFile) writeBack(offset, bytes int64) error {
	done, err := pace.Write(f.ctx, bytes)
	if err != nil {
		return err
	}
	f.pieces.Go(func() error {
		err := f.limited(func() error {
			return f.call(func(fd int) error { return syncFileRange(fd, offset, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
		})
		countWritten(f.ctx, bytes)
		if done(); f.skipCache {
			_ = f.call(func(fd int) error { return unix.Fadvise(fd, offset, bytes, unix.FADV_DONTNEED) }) // only advice
		}
		if errors.Is(err, unix.ENOSYS) { // some sandboxes lack the call
			return nil
		}
		return err
	})
	return nil
}

// Sync also fails if a piece did: the kernel reports a failed write once, to whoever waits first.
func (f *bulkFile) Sync() error {
	if whole := len(f.stage) / pageBytes * pageBytes; whole > maxRestBytes {
		rest := slices.Clone(f.stage[whole:])
		f.stage, f.length = f.stage[:whole], f.handed+int64(whole)
		if err := f.writeDirectly(); err != nil {
			return err
		}
		f.handed = f.length
		if _, err := f.WriteAt(rest, f.length); err != nil {
			return err
		}
	}
	if err := f.unstage(); err != nil {
		return err
	}
	if rest := f.length - f.handed; rest > maxRestBytes {
		if err := f.writeBack(f.handed, rest); err != nil {
			return err
		}
		f.handed = f.length
	}
	if err := f.awaitPieces(); err != nil {
		return err
	}
	done, err := pace.Write(f.ctx, f.length-f.handed+syncBytes)
	if err != nil {
		return err
	}
	defer done()
	return f.limited(f.osFile.Sync)
}
