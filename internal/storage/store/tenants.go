package store

import (
	"context"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// SetTenantPolicies is SetMeta for a third value, which seldom changes and may be large.
func (s *Store) SetTenantPolicies(_ context.Context, policies []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	return s.edit(&pendingEdit{Edit: &index.Edit{TenantPolicies: &policies}})
}

// MayHave reports whether the part's file may have a row of a tenant, without reading it.
func (p *Part) MayHave(tenant string) bool {
	return rows.TenantRange(tenant).Overlaps(p.Keys) && !p.tenants.Lacks(tenant)
}

// MayHaveRowsOf is MayHave for the rows of a purge.
func (p *Part) MayHaveRowsOf(purge tenant.Purge) (may bool) {
	if may = purge.MayLieIn(p.Keys, p.MinTime, p.MaxTime) && p.MayHave(purge.Tenant); may && purge.Series != nil {
		p.store.locked(func() { may = !slices.Contains(p.file.cleanOf, purge.Series.ID) })
	}
	return may
}

// NoteCleanOf notes, until the next start, that the part's whole file was searched for a purge's rows and has none.
func (p *Part) NoteCleanOf(purge tenant.Purge) { p.store.noteClean(p.file, purge) }

func (s *Store) noteClean(f *file, purge tenant.Purge) {
	s.locked(func() {
		if purge.Series != nil && !slices.Contains(f.cleanOf, purge.Series.ID) {
			f.cleanOf = append(f.cleanOf, purge.Series.ID)
		}
	})
}

// UnflushedTenants returns the tenants that have series on keys in heads, in parked writes, or in adopted segments that are still needed, in no order and with repeats.
func (s *Store) UnflushedTenants(keys extent.Range) (tenants []string) {
	var heads []*dayHead
	s.locked(func() {
		heads = s.allHeads()
		for _, p := range s.allParked() {
			if p.keys.Overlaps(keys) {
				tenants = append(tenants, p.tenants...)
			}
		}
		for _, seg := range s.segments {
			if !seg.flushed() {
				tenants = append(tenants, seg.tenants...)
			}
		}
	})
	tenants = slices.DeleteFunc(tenants, func(t string) bool { return !rows.TenantRange(t).Overlaps(keys) })
	for _, h := range heads {
		tenants = append(tenants, tenantsOf(h.HandlesIn(keys))...)
	}
	return tenants
}

// tenantsOf returns the tenants of some series, with repeats unless each tenant's are together.
func tenantsOf(all []*rows.Handle) (tenants []string) {
	for _, series := range all {
		if len(tenants) == 0 || tenants[len(tenants)-1] != series.Tenant() {
			tenants = append(tenants, strings.Clone(series.Tenant()))
		}
	}
	return tenants
}

// unlisted returns, sorted, those of some tenants that the index does not list for a day. The caller holds s.mu.
// A purge goes by that list. So it has every tenant of the log that is not in UnflushedTenants, whether or not a part ever had it.
func (s *Store) unlisted(day extent.Day, tenants []string) (missing []string) {
	listed := s.dayIfAny(day).tenants
	for _, tenant := range tenants {
		if _, ok := slices.BinarySearch(listed, tenant); !ok {
			missing = append(missing, tenant)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

// DropLog has all that the log has so far flushed in the background, and its files then deleted instead of kept.
func (s *Store) DropLog() {
	s.locked(func() {
		for _, seg := range s.segments {
			seg.hurry(distrusted)
		}
	})
	s.wakeFlusher.Notify()
}
