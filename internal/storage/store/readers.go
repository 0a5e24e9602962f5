package store

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// maxIdleParts bounds the files that stay open though nothing pins them.
const maxIdleParts = 512

// readers has the files that are open. Its lock may be taken under Store.mu, and no commit needs it.
type readers struct {
	mu     sync.Mutex
	opened []*handle
	// uses counts the calls of share, to find the file used least recently.
	uses uint64
	// count is the length of opened.
	count atomic.Int64
	// leftBytes is the memory of the reads that their queries have left behind.
	leftBytes atomic.Int64
}

// handle is an open file, which all the readers of a part share.
type handle struct {
	object bucket.Object
	file   *file
	used   uint64 // guarded by readers.mu
	// reads counts those under way. It is negative once the handle is being closed.
	reads atomic.Int64
}

// enter keeps the handle open until leave, unless it is too late.
func (h *handle) enter() bool { return h.reads.Add(1) > 0 }
func (h *handle) leave()      { h.reads.Add(-1) }

// retire reports whether no read is under way. None can then begin.
func (h *handle) retire() bool { return h.reads.CompareAndSwap(0, math.MinInt64) }

// sharedFile reads a pinned part, and opens it again if it has been closed since the last read.
type sharedFile struct {
	ctx  context.Context //nolint:containedctx // ReadAt takes none
	part *Part
	last atomic.Pointer[handle]
}

func (f *sharedFile) ReadAt(p []byte, offset int64) (int, error) { return f.read(asUsual, p, offset) }

func (f *sharedFile) ReadExactly(p []byte, offset int64) (int, error) {
	return f.read(disk.Exact, p, offset)
}

func (f *sharedFile) read(how access, p []byte, offset int64) (int, error) {
	h, err := f.enter()
	if err != nil {
		return 0, err
	}
	defer h.leave()
	return how(h.object).ReadAt(p, offset)
}

// enter returns a handle, which the caller must leave.
func (f *sharedFile) enter() (*handle, error) {
	if h := f.last.Load(); h != nil && h.enter() {
		return h, nil
	}
	s, pinned := f.part.store, f.part.file
	h := s.readers.share(pinned, nil)
	if h == nil {
		object, err := s.cfg.Bucket.Open(f.ctx, pinned.name())
		if err != nil {
			return nil, err
		}
		own := &handle{object: object, file: pinned}
		if h = s.readers.share(pinned, own); h != own {
			_ = object.Close() // only opened
		}
		if most := s.cfg.OpenParts; s.readers.count.Load() > int64(most) && !s.cfg.RemoteBucket {
			s.readers.close(most-most/4, func(*file) bool { return false }) // so that few opens have to
		}
	}
	f.last.Store(h)
	return h, nil
}

// cachedFile is a sharedFile that is read through the page cache.
type cachedFile struct{ *sharedFile }

func (f cachedFile) Evict() {
	if h, err := f.enter(); err == nil {
		defer h.leave()
		if local, ok := h.object.(disk.Evicter); ok {
			local.Evict()
		}
	}
}

// open returns the part's file, which can be read for as long as the part is pinned.
func (p *Part) open(ctx context.Context) (io.ReaderAt, error) {
	f := &sharedFile{ctx: ctx, part: p}
	h, err := f.enter()
	if err != nil {
		return nil, err
	}
	defer h.leave()
	if _, ok := h.object.(disk.Evicter); ok {
		return cachedFile{f}, nil
	}
	return f, nil
}

// share enters and returns the file's handle. A file that has none keeps the one that it is given, if any.
func (r *readers) share(f *file, own *handle) *handle {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.handle == nil {
		if own == nil {
			return nil
		}
		f.handle, r.opened = own, append(r.opened, own)
		r.count.Store(int64(len(r.opened)))
	}
	r.uses++
	f.handle.used = r.uses
	f.handle.enter() // a handle is retired only under the lock, and then leaves its file
	return f.handle
}

// reopen has the file's next reader open it afresh.
func (r *readers) reopen(f *file) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f.handle = nil
}

// idleParts is how many files the janitor leaves open.
func (s *Store) idleParts() int { return min(s.cfg.OpenParts, maxIdleParts) }

// closeReaders is readers.close for the files that nothing pins.
func (s *Store) closeReaders(keep int) {
	s.readers.close(keep, func(f *file) bool { return f.pins.Load() > 0 })
}

// close closes the files that are no longer listed, and then those used least recently until no more than keep are open.
// It passes over those that are spared or are being read, and so waits for no read.
func (r *readers) close(keep int, spared func(*file) bool) {
	var objects []bucket.Object
	r.mu.Lock()
	excess := len(r.opened) - keep
	if excess > 0 {
		slices.SortFunc(r.opened, func(a, b *handle) int { return cmp.Compare(a.used, b.used) })
	}
	r.opened = slices.DeleteFunc(r.opened, func(h *handle) bool {
		if spared(h.file) || (h.file.listed.Load() && excess <= 0) || !h.retire() {
			return false
		}
		if h.file.handle == h {
			h.file.handle = nil
		}
		objects = append(objects, h.object)
		excess--
		return true
	})
	r.count.Store(int64(len(r.opened)))
	r.mu.Unlock()
	for _, object := range objects {
		_ = object.Close() // only read
	}
}

// Afresh is Reader for one who checks the file: it opens that by name, and reads the disk itself, footer and all.
// It holds no descriptor between reads, so a caller may have any number. The caller closes the file.
func (p *Part) Afresh(ctx context.Context) (*part.Reader, io.Closer, error) {
	s := p.store
	if s.cfg.RemoteBucket {
		return s.openUncached(ctx, p.file, p.Size)
	}
	file := reopened(func() (bucket.Object, error) { return s.openBeneathCache(ctx, p.file) })
	r, err := s.openObject(p.file, pace.ReaderAt(ctx, file), p.Size)
	return r, file, err
}

// reopened is a file that is opened for each read.
type reopened func() (bucket.Object, error)

func (open reopened) ReadAt(buf []byte, offset int64) (int, error) {
	file, err := open()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buf, offset)
}

func (reopened) Close() error { return nil }

// openBeneathCache opens a file so that its reads go to the disk itself.
func (s *Store) openBeneathCache(ctx context.Context, f *file) (bucket.Object, error) {
	object, err := s.cfg.Bucket.Open(ctx, f.name())
	if local, ok := object.(disk.File); ok && err == nil {
		return disk.Uncached(local), nil
	}
	return object, err
}

// Resume is Outline, or SparseOutline, for one who has kept an earlier outline of the part.
func (p *Part) Resume(ctx context.Context, earlier *part.Outline, sparse bool) (*part.Outline, error) {
	object, err := p.open(ctx)
	if err != nil {
		return nil, err
	}
	how := asUsual
	if sparse {
		how = disk.Exact
	}
	return earlier.On(p.untilLeft(ctx, p.store.readerOf(ctx, object, how))), nil
}
