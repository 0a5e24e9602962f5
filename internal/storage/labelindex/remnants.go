package labelindex

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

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
