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
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// ArchiveConfig is what an Archive needs.
type ArchiveConfig struct {
	Runtime sched.Runtime
	// Dir has the label files, among others.
	Dir     disk.Dir
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// CacheBytes bounds the pieces of the files that are kept in memory.
	CacheBytes int64
}

// Archive is a node's label files. Nothing lists them but their directory, and nothing depends
// on them: one that proves damaged is set aside, and a Builder replaces it. It is safe for concurrent use.
type Archive struct {
	cfg     ArchiveConfig
	cache   *labelfile.Cache
	damaged prometheus.Counter
	// listing is held while the directory is read, which is done once.
	listing *sched.Semaphore
	listed  atomic.Bool

	mu   sync.Mutex
	days map[extent.Day][]*Stored // each slice is replaced, never changed
	// discarded names the files that are yet to be deleted.
	discarded  []string
	lastNumber uint64
	bytes      int64
}

// Stored is one file of an Archive.
type Stored struct {
	archive *Archive
	name    string
	day     extent.Day
	size    int64
	// file is nil until the footer is first needed.
	file atomic.Pointer[labelfile.File]
	// cleanOf is the purges that it was last found to have nothing of. Only the Builder uses it.
	cleanOf purging
}

// NewArchive returns an Archive, and registers its metrics. It reads nothing until it is used.
func NewArchive(cfg ArchiveConfig) *Archive {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	a := &Archive{
		cfg: cfg, cache: labelfile.NewCache(cfg.CacheBytes), listing: sched.NewSemaphore(cfg.Runtime, 1),
		days: map[extent.Day][]*Stored{},
	}
	a.damaged = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_label_files_damaged_total", Help: "Label files that were found damaged or missing, and are rebuilt.",
	})
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_label_files_bytes", Help: "Size of the label files."},
		func() float64 {
			a.mu.Lock()
			defer a.mu.Unlock()
			return float64(a.bytes)
		})
	return a
}

// CachedBytes returns the memory that pieces of the files take.
func (a *Archive) CachedBytes() int64 { return a.cache.Bytes() }

// list finds the files, unless that has been done.
func (a *Archive) list(ctx context.Context) error {
	if a.listed.Load() {
		return nil
	}
	if err := a.listing.Acquire(ctx); err != nil {
		return err
	}
	defer a.listing.Release()
	if a.listed.Load() {
		return nil
	}
	entries, err := a.cfg.Dir.List()
	for _, e := range entries {
		if day, number, ok := labelfile.ParseName(e.Name); ok && err == nil {
			a.add(day, number, e.Size)
		}
	}
	a.listed.Store(err == nil)
	return err
}

func (a *Archive) add(day extent.Day, number uint64, size int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &Stored{archive: a, name: labelfile.Name(day, number), day: day, size: size}
	a.days[day] = append(slices.Clip(a.days[day]), s)
	a.lastNumber, a.bytes = max(a.lastNumber, number), a.bytes+size
}

// On returns a day's files, without reading them. If the directory cannot be read, there are none for now.
func (a *Archive) On(ctx context.Context, day extent.Day) []*Stored {
	if a.list(ctx) != nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.days[day]
}

// File returns the file's footer, with which it is searched.
func (s *Stored) File() (*labelfile.File, error) {
	if f := s.file.Load(); f != nil {
		return f, nil
	}
	r := s.Reader()
	f, err := labelfile.Open(r, s.size, s.archive.cache)
	if err == nil && f.Day != s.day {
		err = errOtherDay
	}
	if r.Close(err); err != nil {
		return nil, err
	}
	s.file.Store(f)
	return f, nil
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
		if r.opened, err = r.stored.archive.cfg.Dir.Open(r.stored.name); err != nil {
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
	if a := r.stored.archive; lost && a.discard(r.stored) {
		a.damaged.Inc()
		a.cfg.Log.Warn("a label file cannot be read, and will be rebuilt; no rows are lost", "file", r.stored.name, "err", outcome)
	}
}

// discard takes a file out of use, and reports whether it was in use.
func (a *Archive) discard(s *Stored) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.Index(a.days[s.day], s)
	if i < 0 {
		return false
	}
	if a.days[s.day] = slices.Delete(slices.Clone(a.days[s.day]), i, i+1); len(a.days[s.day]) == 0 {
		delete(a.days, s.day)
	}
	a.discarded, a.bytes = append(a.discarded, s.name), a.bytes-s.size
	return true
}

// deleteDiscarded removes the files that are out of use. One that comes back after a power cut is judged afresh.
func (a *Archive) deleteDiscarded() {
	a.mu.Lock()
	names := a.discarded
	a.discarded = nil
	a.mu.Unlock()
	for _, name := range names {
		a.delete(name)
	}
}

// delete removes a file that is not in use, now or at a later deleteDiscarded.
func (a *Archive) delete(name string) {
	if err := a.cfg.Dir.Remove(name); err == nil || errors.Is(err, fs.ErrNotExist) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.discarded = append(a.discarded, name)
}

// storedDays returns the days that have files, in order.
func (a *Archive) storedDays() []extent.Day {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.days))
}

// nextNumber returns a number that no file has.
func (a *Archive) nextNumber() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastNumber++
	return a.lastNumber
}
