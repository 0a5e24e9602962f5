// Package labelindex maps labels to the keys of the series that have them. It is all made of label files (package labelfile).
//
// A closed day has whole files, which a Builder makes from its parts or copies from peers. On an open day each flush writes a delta,
// which lists only the series that the last flush's files lack. A head is indexed in the same way, by deltas in memory.
//
// The index narrows a read and matches nothing: it may name keys that do not match, and the reader checks each series that
// it finds. What it must never do is omit one. So each file records the extent that it is for, and is used only for rows within
// that. A merge or a split changes no extent, and so costs nothing.
package labelindex

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Config is what an Index needs.
type Config struct {
	Runtime sched.Runtime
	// Dir has the label files, among others.
	Dir     disk.Dir
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// CacheBytes bounds the pieces of the files that are kept in memory.
	CacheBytes int64
	// HeadBytes bounds the indexes of heads. Past it, queries look at each of a head's newer series.
	HeadBytes int64
	// Memory is the pool that both are taken from.
	Memory *memory.Pool
}

// Index is a node's label files. Nothing lists them but their directory, and nothing depends
// on them: one that proves damaged is set aside, and a Builder replaces it. It is safe for concurrent use.
type Index struct {
	cfg     Config
	cache   *labelfile.Cache
	damaged prometheus.Counter
	// reading is the directory, with reads that fail if they hang. A flush reads earlier files, and must not wait for ever.
	reading disk.Dir
	// listing is held while the directory is read, which is done once.
	listing *sched.Semaphore
	listed  atomic.Bool

	headBytes atomic.Int64
	// hurried counts the calls of Hurry that are not done.
	hurried atomic.Int32
	misses  misses

	mu    sync.Mutex
	days  map[extent.Day]*dayFiles
	heads map[*head.Head]HeadListing
	// discarded names the files that are yet to be deleted.
	discarded []string
	// drafts has the files that are being written, by their future names, with the purges that were known when each began.
	drafts     map[string]tenant.Purges
	lastNumber uint64
	bytes      int64
}

// Stored is one file of an Index.
type Stored struct {
	index *Index // nil for a file in memory, or a peer's
	name  string
	day   extent.Day
	size  int64
	// file is nil until the footer is first needed.
	file      atomic.Pointer[labelfile.File]
	discarded atomic.Bool
	// handles are those that a delta is known to list, for as long as flushes build on it.
	handles atomic.Pointer[rows.HandleSet]
	// clean is the last verdict that it has no purged label, or nil.
	clean atomic.Pointer[verdict]
}

// New returns an Index, and registers its metrics. It reads nothing until it is used.
func New(cfg Config) *Index {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	x := &Index{
		cfg: cfg, cache: labelfile.NewCache(cfg.CacheBytes), listing: sched.NewSemaphore(cfg.Runtime, 1),
		reading: disk.Impatient(cfg.Dir, cfg.Runtime), days: map[extent.Day]*dayFiles{}, drafts: map[string]tenant.Purges{},
		misses: misses{parts: map[lineage.PartID]miss{}, noted: sched.NewSignal()},
	}
	cfg.Memory.Cache("label_files", cfg.CacheBytes, x.cache.Bytes, x.cache.Resize)
	cfg.Memory.Count("head_indexes", cfg.HeadBytes, x.HeadBytes)
	x.damaged = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_label_files_damaged_total", Help: "Label files that were found damaged or missing, and are rebuilt.",
	})
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_label_files_bytes", Help: "Size of the label files."},
		func() float64 {
			x.mu.Lock()
			defer x.mu.Unlock()
			return float64(x.bytes)
		})
	return x
}

// Bytes returns the memory that the indexes of heads and pieces of the files take.
func (x *Index) Bytes() int64 { return x.HeadBytes() + x.cache.Bytes() }

// list finds the files, unless that has been done.
func (x *Index) list(ctx context.Context) error {
	if x.listed.Load() {
		return nil
	}
	if err := x.listing.Acquire(ctx); err != nil {
		return err
	}
	defer x.listing.Release()
	if x.listed.Load() {
		return nil
	}
	entries, err := x.cfg.Dir.List()
	for _, e := range entries {
		if day, number, ok := labelfile.ParseName(e.Name); ok && err == nil {
			x.add(day, number, e.Size, nil)
		}
	}
	x.listed.Store(err == nil)
	return err
}

func (x *Index) add(day extent.Day, number uint64, size int64, handles *rows.HandleSet) {
	x.mu.Lock()
	defer x.mu.Unlock()
	s := &Stored{index: x, name: labelfile.Name(day, number), day: day, size: size}
	s.handles.Store(handles)
	x.days[day] = &dayFiles{stored: append(slices.Clip(x.day(day).stored), s)}
	x.lastNumber, x.bytes = max(x.lastNumber, number), x.bytes+size
}

// on returns a day's files, without reading them. If the directory cannot be read, there are none for now.
func (x *Index) on(ctx context.Context, day extent.Day) *dayFiles {
	_ = x.list(ctx)
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.day(day)
}

func (x *Index) day(day extent.Day) *dayFiles {
	if d := x.days[day]; d != nil {
		return d
	}
	return &dayFiles{}
}

// File returns the footer of a file that has been opened, with which it is searched.
func (s *Stored) File() *labelfile.File { return s.file.Load() }

// open reads the footer, unless that has been done.
func (s *Stored) open() error {
	if s.File() != nil {
		return nil
	}
	r := s.Reader()
	f, err := labelfile.Open(r, s.size, s.index.cache)
	if err == nil && f.Day != s.day {
		err = errOtherDay
	}
	if r.Close(err); err == nil {
		s.file.CompareAndSwap(nil, f)
	}
	return err
}

var errOtherDay = errors.Join(labelfile.ErrDamaged, errors.New("it is another day's"))

// Reader is one task's access to a file's bytes. It opens the file only if they are needed.
type Reader struct {
	stored *Stored
	opened disk.File
}

// Reader returns a Reader, which the caller must close.
func (s *Stored) Reader() *Reader { return &Reader{stored: s} }

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	if r.opened == nil {
		if r.opened, err = r.stored.index.reading.Open(r.stored.name); err != nil {
			return 0, err
		}
	}
	return disk.Exact(r.opened).ReadAt(p, offset) // a search reads a few scattered pages
}

// Close ends a reading, and sets the file aside if its outcome shows that it is lost.
func (r *Reader) Close(outcome error) {
	if r.opened != nil {
		_ = r.opened.Close() // only read
	}
	lost := errors.Is(outcome, labelfile.ErrDamaged) || errors.Is(outcome, fs.ErrNotExist) || disk.Unreadable(outcome)
	if x := r.stored.index; lost && x.discard(r.stored) {
		x.damaged.Inc()
		x.cfg.Log.Warn("a label file cannot be read, and will be rebuilt; no rows are lost", "file", r.stored.name, "err", outcome)
	}
}

// discard takes a file out of use, and reports whether it was in use.
func (x *Index) discard(s *Stored) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	stored := x.day(s.day).stored
	i := slices.Index(stored, s)
	if i < 0 {
		return false
	}
	s.discarded.Store(true)
	if x.days[s.day] = (&dayFiles{stored: slices.Delete(slices.Clone(stored), i, i+1)}); len(stored) == 1 {
		delete(x.days, s.day)
	}
	x.discarded, x.bytes = append(x.discarded, s.name), x.bytes-s.size
	return true
}

// deleteDiscarded removes the files that are out of use. One that comes back after a power cut is judged afresh.
func (x *Index) deleteDiscarded() {
	x.mu.Lock()
	names := x.discarded
	x.discarded = nil
	x.mu.Unlock()
	for _, name := range names {
		x.delete(name)
	}
}

// delete removes a file that is not in use, now or at a later deleteDiscarded.
func (x *Index) delete(name string) {
	if err := x.cfg.Dir.Remove(name); err == nil || errors.Is(err, fs.ErrNotExist) {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.discarded = append(x.discarded, name)
}

// storedDays returns the days that have files, in order.
func (x *Index) storedDays() []extent.Day {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Sorted(maps.Keys(x.days))
}

// nextNumber returns a number that no file has.
func (x *Index) nextNumber() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.lastNumber++
	return x.lastNumber
}
