package tenant

import (
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Purge has nodes erase one tenant's rows before a time. Keys only say where to look: another tenant may share them.
type Purge struct {
	Tenant string
	Keys   extent.Range
	Before int64
}

// Purges is sorted by key.
type Purges []Purge

// Purges returns what the rules have nodes erase.
func (rs Rules) Purges() (purges Purges) {
	for r := range rs.WithAnnexes() {
		// Never past the floor, so that one damaged value erases nothing that clients can see.
		if before := min(r.Purged, r.Floor); before > 0 {
			purges = append(purges, Purge{r.Name, rows.TenantRange(r.Name), before})
		}
	}
	slices.SortStableFunc(purges, func(a, b Purge) int { return a.Keys.First.Compare(b.Keys.First) })
	return purges
}

// In returns the purges whose keys overlap a range, as a slice of ps.
func (ps Purges) In(keys extent.Range) Purges {
	rest := ps[sort.Search(len(ps), func(i int) bool { return !ps[i].Keys.Last.Less(keys.First) }):]
	n := sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys.First) })
	return rest[:n:n]
}

// Of returns the purge of a tenant, if there is one.
func (ps Purges) Of(name string) (Purge, bool) {
	for _, p := range ps.In(rows.TenantRange(name)) {
		if p.Tenant == name {
			return p, true
		}
	}
	return Purge{}, false
}
