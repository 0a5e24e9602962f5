package store

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// SetTenantRules is SetMeta for a third value, which seldom changes and may be large.
func (s *Store) SetTenantRules(_ context.Context, rules []byte) error {
	if !s.isRunning() {
		return ErrClosed
	}
	return s.edit(&pendingEdit{Edit: &index.Edit{TenantRules: &rules}})
}

// MayHave reports whether the part's file may have a row of a tenant, without reading it.
func (p *Part) MayHave(tenant string) bool {
	return rows.TenantRange(tenant).Overlaps(p.Keys) && !p.tenants.Lacks(tenant)
}

// HasUnflushed reports whether a head has a series of the tenant.
func (s *Store) HasUnflushed(tenant string) bool {
	var heads []*dayHead
	s.locked(func() { heads = s.allHeads() })
	keys := rows.TenantRange(tenant)
	return slices.ContainsFunc(heads, func(h *dayHead) bool {
		return h.keys.Overlaps(keys) && slices.ContainsFunc(h.SeriesIn(keys), func(s *rows.Series) bool { return s.Tenant == tenant })
	})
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
