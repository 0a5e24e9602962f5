package labelindex

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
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
			if s.cleanOf.version == now.version {
				continue
			}
			if has, err := s.hasPurged(ctx, b.cfg.Store, now.purges, s.cleanOf.purges); has {
				index.discard(s)
			} else if err == nil {
				s.cleanOf = now
			}
		}
	}
}

func (s *Stored) hasPurged(ctx context.Context, st *store.Store, purges, cleanOf tenant.Purges) (has bool, err error) {
	if err := s.open(); err != nil {
		return false, err
	}
	from := s.Reader()
	has, err = hasPurged(s.File(), from, purges, cleanOf)
	from.Close(err)
	var deletions tenant.Purges
	for _, p := range purges {
		if p.Series != nil && p.Reaches(s.day) && !cleanOf.Has(p) {
			deletions = append(deletions, p)
		}
	}
	for len(deletions) > 0 && !has && err == nil {
		n := 1 // a tenant's lie together
		for n < len(deletions) && deletions[n].Tenant == deletions[0].Tenant {
			n++
		}
		has, err = s.listsDeleted(ctx, st, deletions[:n], purges)
		deletions = deletions[n:]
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

// Remnants returns, for each purge, a file that may have its labels, if there is one. That includes files which are out of use.
// It takes all such files out of use.
func (x *Index) Remnants(ctx context.Context, st *store.Store, purges tenant.Purges) (found []store.Remnant, err error) {
	entries, err := x.cfg.Dir.List()
	if err != nil {
		return nil, err
	}
	unreported := slices.Clone(purges)
	for _, e := range entries {
		day, _, ok := labelfile.ParseName(e.Name)
		if !ok || ctx.Err() != nil {
			continue
		}
		s, inUse := &Stored{index: x, name: e.Name, day: day, size: e.Size}, x.on(ctx, day).stored // its footer is read afresh
		if !s.mayHave(ctx, st, purges) {
			continue
		}
		// It may be damaged, or have passed while a part that has since moved away had other rows of a series.
		if i := slices.IndexFunc(inUse, func(s *Stored) bool { return s.name == e.Name }); i >= 0 {
			x.discard(inUse[i])
		}
		unreported = slices.DeleteFunc(unreported, func(p tenant.Purge) bool {
			has := s.mayHave(ctx, st, tenant.Purges{p})
			if has {
				found = append(found, store.Remnant{Tenant: p.Tenant, File: e.Name})
			}
			return has
		})
	}
	return found, ctx.Err()
}

func (s *Stored) mayHave(ctx context.Context, st *store.Store, purges tenant.Purges) bool {
	has, err := s.hasPurged(ctx, st, purges, nil)
	return has || (err != nil && !errors.Is(err, fs.ErrNotExist))
}
