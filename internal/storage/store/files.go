package store

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Part is a part as the index lists it at one moment. It is immutable: its ID
// and Extent are the live ones, less damage, and may differ from its footer's.
type Part struct {
	part.Info
	// Kind is that of the claim that made the file.
	Kind lineage.Kind
	// Quarantined means that the file is damaged. Only the keys of Extent can be read.
	Quarantined bool

	damage  *index.Damage
	tenants tenant.Filter
	store   *Store
	file    *file
}

// file is an object of the bucket, from before it is written until it has been
// deleted. It is deleted once it is not listed, pinned or leased. Store.mu guards it, except as noted.
type file struct {
	fileKey
	part *Part // nil unless the index lists it
	// listed says whether part is set. A pin that is taken without the lock counts only if listed is still true afterwards.
	listed atomic.Bool
	pins   atomic.Int32
	// leased is the uptime until which a peer may still ask for its blocks. Whoever has a pin may set it without the lock.
	leased  atomic.Int64
	offered atomic.Pointer[Part] // what it was then; nil once it is being deleted
	aliases []fileKey
	doomed  bool // it is in Store.garbage or Store.kept
	// retryAt is the uptime before which a deletion that has failed is not tried again. Each new piece
	// of garbage wakes the janitor, and a disk that refuses everything makes much of that.
	retryAt time.Duration
	// freshTill is the uptime until which it counts as just written.
	freshTill time.Duration
	// overdue counts the reads that Recheck has stopped waiting for, and that have not ended.
	overdue int
	// lastResort is the writes of which it has the last copy, and for which it counts even if rows were erased from it.
	lastResort extent.Extent
	// about bounds what it has: it is what the index last listed, or the source of a copy that is being fetched. It may be nil.
	about *Part
	// deriving says that a flush or a rewrite is still writing it.
	deriving bool
	// exact says that this process has written it, as an exact part. It needs no lock.
	exact atomic.Bool
	// cleanOf has the deletions of series of which it was found to have no row. That takes reading it, and stays true.
	cleanOf []tenant.DeletionID

	// handle is nil unless it is open. Store.readers.mu guards it.
	handle *handle
}

// fileKey is what a file's name says.
type fileKey struct {
	day extent.Day
	id  lineage.PartID
}

func (k fileKey) name() string { return part.Name(k.day, k.id) }

func (p *Part) entry() index.Part {
	return index.Part{
		File: p.file.id, ID: p.ID, Kind: p.Kind, Keys: p.Keys, Extent: p.Extent,
		MinTime: p.MinTime, MaxTime: p.MaxTime, Rows: p.Rows, Series: p.Series, Size: p.Size, Damage: p.damage,
		Tenants: p.tenants,
	}
}

func entryOf(footer *part.Footer) index.Part {
	f := &file{fileKey: fileKey{footer.Day, footer.ID}}
	return (&Part{Info: footer.Info, Kind: footer.Claim.Kind, tenants: tenant.FilterOf(footer.Tenants), file: f}).entry()
}

// whole returns the extent that the part would have without its damage.
func (p *Part) whole() extent.Extent {
	if p.damage != nil {
		return p.damage.Whole
	}
	return p.Extent
}

// givenUp returns the writes that damage has taken from the part.
func (p *Part) givenUp() extent.Extent { return p.whole().Subtract(p.Extent) }

// unread reports whether the part's footer has never been read, so that nobody can say what it has.
func (p *Part) unread() bool { return p.whole().IsEmpty() }

// fileOf returns the file with the given id, starting to track it if need be.
func (s *Store) fileOf(day extent.Day, id lineage.PartID) *file {
	f := s.files[fileKey{day, id}]
	if f == nil {
		f = &file{fileKey: fileKey{day, id}}
		s.files[f.fileKey] = f
	}
	return f
}

func (s *Store) list(f *file, e *index.Part) *Part {
	f.part = &Part{
		Info: part.Info{
			ID: e.ID, Day: f.day, Keys: e.Keys, Extent: e.Extent,
			MinTime: e.MinTime, MaxTime: e.MaxTime, Rows: e.Rows, Series: e.Series, Size: e.Size,
		},
		Kind: e.Kind, Quarantined: e.Damage != nil, damage: e.Damage, tenants: e.Tenants, store: s, file: f,
	}
	f.about, f.deriving = f.part, false
	f.listed.Store(true)
	if alias := (fileKey{f.day, e.ID}); e.ID != f.id && s.aliases[alias] == nil {
		s.aliases[alias], f.aliases = f, append(f.aliases, alias)
	}
	return f.part
}

func (s *Store) unlist(f *file) {
	if f.part != nil && f.part.Kind == lineage.Fetch {
		s.passedAt = max(s.passedAt, f.freshTill-freshFor)
	}
	f.part = nil
	f.listed.Store(false)
	if s.state == opened {
		s.found.removed[f.fileKey] = true
		s.untrack(f) // whether it still exists is for the bucket's listing to say
	} else {
		s.collect(f)
	}
}

// untrack forgets a file without deleting it.
func (s *Store) untrack(f *file) {
	if s.files[f.fileKey] == f {
		delete(s.files, f.fileKey)
	}
	for _, alias := range f.aliases {
		delete(s.aliases, alias)
	}
}

func (f *file) pin() { f.pins.Add(1) }

func (s *Store) unpin(f *file) {
	if f.pins.Add(-1) == 0 {
		s.collect(f)
	}
}

// unpinAll is unpin for callers that do not hold s.mu. It takes that only for a part that has left the index.
func (s *Store) unpinAll(parts []*Part) {
	for _, p := range parts {
		if f := p.file; f.pins.Add(-1) == 0 && !f.listed.Load() {
			s.locked(func() { s.collect(f) })
		}
	}
	if len(parts) > 0 && s.readers.count.Load() > int64(s.idleParts()) {
		s.wakeJanitor.Notify()
	}
}

// collect hands a file that nothing needs to the janitor.
func (s *Store) collect(f *file) {
	if f.part == nil && f.pins.Load() == 0 {
		if !f.doomed {
			f.doomed, s.garbage = true, append(s.garbage, f)
		}
		s.wakeJanitor.Notify()
	}
}

// Reader returns a reader of the part, which stays usable while a Snapshot pins the part. It holds the whole block
// table, so keep few. Report its errors, and those of its reads, to Store.Fail. It is paced if ctx is background work.
func (p *Part) Reader(ctx context.Context) (*part.Reader, error) {
	object, err := p.open(ctx)
	if err != nil {
		return nil, err
	}
	return p.store.cache.Reader(p.file.name(), p.store.readerOf(ctx, object, asUsual), p.Size)
}

// Outline is Reader for one who has many parts open at once.
func (p *Part) Outline(ctx context.Context) (*part.Outline, error) { return p.outline(ctx, asUsual) }

// SparseOutline is Outline for one who wants only a few blocks. The kernel would take two that happen
// to be neighbours for the start of a scan, and read megabytes ahead.
func (p *Part) SparseOutline(ctx context.Context) (*part.Outline, error) {
	return p.outline(ctx, disk.Exact)
}

func (p *Part) outline(ctx context.Context, how access) (*part.Outline, error) {
	object, err := p.open(ctx)
	if err != nil {
		return nil, err
	}
	return p.store.cache.Outline(p.file.name(), p.untilLeft(ctx, p.store.readerOf(ctx, object, how)), p.Size)
}

// access is a way to read a file.
type access func(io.ReaderAt) io.ReaderAt

func asUsual(file io.ReaderAt) io.ReaderAt { return file }

// readerOf returns an object for the work of ctx to read, through the page cache if it has one.
func (s *Store) readerOf(ctx context.Context, object io.ReaderAt, how access) io.ReaderAt {
	paced := pace.ReaderAt(ctx, s.cfg.Budget.Watch(ctx, how(object)))
	if local, ok := object.(disk.Evicter); ok {
		return part.CachedFile{ReaderAt: paced, Evict: local.Evict}
	}
	return paced
}

// openObject reads the footer afresh from a file's bytes, and checks that it is that file's.
func (s *Store) openObject(f *file, object io.ReaderAt, size int64) (*part.Reader, error) {
	return part.OpenNamed(f.name(), object, size, s.cache)
}
