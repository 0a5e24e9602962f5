package labelindex

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// One rule keeps purged labels off the disk: no section may list a tenant and begin before the line of its purge. It asks only what
// a file says, not who wrote it or when. So it holds for a peer's files too, and every file is judged again after a start.

// purging is the purges of one version of the tenants' policies.
type purging struct {
	version quorum.Epoch
	purges  tenant.Purges
}

// purging returns those of the present policies.
func (b *Builder) purging() purging {
	if b.cfg.Tenants == nil {
		return purging{}
	}
	policies, last := b.cfg.Tenants(), b.lastPurging.Load()
	if last == nil || last.version != policies.Version {
		last = &purging{policies.Version, policies.Purges()}
		b.lastPurging.Store(last)
	}
	return *last
}

// discardPurged discards the files that have the labels of purged rows. They are then written again, from what is left.
func (b *Builder) discardPurged(ctx context.Context) {
	now := b.purging()
	if len(now.purges) == 0 {
		return
	}
	index := b.cfg.Index
	for _, day := range index.storedDays() {
		for _, s := range index.on(ctx, day).stored {
			if v := s.verdict(b.cfg.Store); v.version == now.version {
				continue
			}
			if has, _ := s.judge(ctx, b.cfg.Store, now); has { // after an error the next Step tries again
				index.discard(s)
			}
		}
	}
}

// verdict says that a file has no label of some purges. Its version is 0 unless those are all of a table's.
type verdict struct {
	purging
	// rests has the writes whose rows give it the right to list series that those select.
	rests extent.Extent
}

// verdict returns the file's, unless the node no longer has the rows that it rests on.
func (s *Stored) verdict(st *store.Store) verdict {
	v := s.clean.Load()
	if v == nil || !v.rests.IsEmpty() && !st.Held(v.rests.Hull(), s.day, s.day).On(s.day).Contains(v.rests) {
		return verdict{}
	}
	return *v
}

// judge reports whether a file has labels of some purges. It reads only for those that its verdict does not cover.
func (s *Stored) judge(ctx context.Context, st *store.Store, of purging) (has bool, err error) {
	if err := s.open(); err != nil {
		return false, err
	}
	known, from := s.verdict(st), s.Reader()
	has, err = hasPurged(s.File(), from, of.purges, known.purges)
	from.Close(err)
	var deletions tenant.Purges
	for _, p := range of.purges {
		if p.Series != nil && p.Reaches(s.day) && !known.purges.Has(p) {
			deletions = append(deletions, p)
		}
	}
	worthKeeping := of.version > 0 || len(deletions) > 0
	for len(deletions) > 0 && !has && err == nil {
		n := 1 // a tenant's lie together
		for n < len(deletions) && deletions[n].Tenant == deletions[0].Tenant {
			n++
		}
		has, err = s.listsDeleted(ctx, st, deletions[:n], of.purges, &known.rests)
		deletions = deletions[n:]
	}
	if !has && err == nil && worthKeeping {
		s.clean.Store(&verdict{of, known.rests})
	}
	return has, err
}

// hasPurged reports whether a section lists a tenant and begins before its purge's line. The file is known to be clean of some earlier purges.
func hasPurged(file *labelfile.File, from io.ReaderAt, purges, cleanOf tenant.Purges) (has bool, err error) {
	for _, section := range file.Sections {
		for _, p := range purges.In(section.Keys) {
			if p.Series != nil {
				continue
			}
			if !p.During(section.MinTime, section.MaxTime) {
				continue
			}
			if earlier, ok := cleanOf.Of(p.Tenant); ok && earlier.Before > section.MinTime {
				continue
			}
			if has, err = file.HasTenant(from, section, p.Tenant); has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}

var errUnerased = errors.New("a part has purged rows that are yet to be erased")

// survivors returns the purges that reach into a part's day, and of whose tenants it has later rows. It fails if it has purged ones.
func survivors(p *store.Part, reader *part.Reader, purges tenant.Purges) (found tenant.Purges, err error) {
	for _, purge := range purges.In(p.Extent.Hull()) {
		if !purge.During(p.Day.Start(), p.Day.End()) || !slices.Contains(reader.Footer().Tenants, purge.Tenant) || purge.Series != nil && !p.MayHaveRowsOf(purge) {
			continue
		}
		if has, err := reader.HasPurged(purge); has || err != nil {
			return nil, cmp.Or(err, errUnerased)
		}
		if purge.Series == nil {
			found = append(found, purge)
		}
	}
	return found, nil
}

// noteDraft says that a file is being written by one who knows of some purges, until done is called.
func (x *Index) noteDraft(name string, known tenant.Purges) (done func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.drafts[name] = known
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		delete(x.drafts, name)
	}
}

// Remnants returns the files that may have labels of some purges at this instant, with each tenant at most once.
// It takes all such files out of use, and first tries to delete those that are out of use.
func (x *Index) Remnants(ctx context.Context, st *store.Store, purges tenant.Purges) (found []store.Remnant, err error) {
	if err := x.list(ctx); err != nil {
		return nil, err
	}
	x.deleteDiscarded()
	x.mu.Lock()
	drafts := maps.Clone(x.drafts) // before the listing, in which such a file may have either name
	x.mu.Unlock()
	entries, err := x.cfg.Dir.List()
	if err != nil {
		return nil, err
	}
	unreported, byTenant := slices.Clone(purges), tenant.Group(purges)
	report := func(file string, has func(tenant.Purge) bool) {
		for at := slices.IndexFunc(unreported, has); at >= 0; at = slices.IndexFunc(unreported, has) {
			name := unreported[at].Tenant
			found = append(found, store.Remnant{Tenant: name, File: file})
			unreported = slices.DeleteFunc(unreported, func(p tenant.Purge) bool { return p.Tenant == name })
		}
	}
	for _, name := range slices.Sorted(maps.Keys(drafts)) {
		day, _, _ := labelfile.ParseName(name)
		report(name, func(p tenant.Purge) bool {
			_, knewTenant := drafts[name].Of(p.Tenant)
			return p.Reaches(day) && !drafts[name].Has(p) && (p.Series != nil || !knewTenant)
		})
	}
	for _, e := range entries {
		if day, _, ok := labelfile.ParseName(e.Name); ok && ctx.Err() == nil {
			if s, inUse := x.named(ctx, day, e); s.mayHave(ctx, st, purges) && ctx.Err() == nil {
				x.discard(inUse)
				report(e.Name, func(p tenant.Purge) bool { return s.mayHave(ctx, st, byTenant[p.Tenant]) })
			}
		} else if x.isDeadDraft(e.Name) {
			if err := x.cfg.Dir.Remove(e.Name); err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
				report(e.Name, func(tenant.Purge) bool { return true })
			}
		}
	}
	if len(found) == 0 && ctx.Err() == nil { // or a power cut could bring back what has been deleted, of the log too
		err = x.cfg.Dir.Sync()
	}
	return found, cmp.Or(err, ctx.Err())
}

// named returns a file of the directory as it is now, and what is in use under its name. It reads the footer
// afresh, since a verdict is no longer the file's once that has been damaged or replaced.
func (x *Index) named(ctx context.Context, day extent.Day, e disk.Entry) (now, inUse *Stored) {
	now = &Stored{index: x, name: e.Name, day: day, size: e.Size}
	stored := x.on(ctx, day).stored
	i := slices.IndexFunc(stored, func(s *Stored) bool { return s.name == e.Name })
	if i < 0 {
		return now, now
	}
	if inUse = stored[i]; inUse.size == now.size && now.open() == nil && inUse.open() == nil && inUse.File().ID == now.File().ID {
		return inUse, inUse
	}
	return now, inUse
}

// isDeadDraft reports whether a file is a draft that nobody is writing.
func (x *Index) isDeadDraft(name string) bool {
	stem, _, isLabels := strings.Cut(name, labelfile.Suffix)
	x.mu.Lock()
	defer x.mu.Unlock()
	_, live := x.drafts[stem+labelfile.Suffix]
	return isLabels && strings.HasSuffix(name, wal.TempSuffix) && !live
}

func (s *Stored) mayHave(ctx context.Context, st *store.Store, purges tenant.Purges) bool {
	has, err := s.judge(ctx, st, purging{purges: purges})
	return has || err != nil && !s.isGone()
}

// isGone tells a file that has been deleted from one whose judgement has failed for a missing part.
func (s *Stored) isGone() bool {
	file, err := s.index.reading.Open(s.name)
	if err == nil {
		_ = file.Close() // only read
	}
	return errors.Is(err, fs.ErrNotExist)
}
