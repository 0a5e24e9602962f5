package verify

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Replicas erase a tenant's purged rows at different times, and go on claiming their writes. So each
// leaves out the rows that it has heard to be given up, and is excused those that another shows.

// givenUp names the rows that a replica may have erased.
type givenUp struct {
	// Floors has the time before which each tenant's rows may be gone.
	Floors  map[string]int64
	Deleted tenant.Purges `cbor:",omitempty"`
}

// givenUpIn returns what this node has heard of, for the tenants on some keys.
func (v *Verifier) givenUpIn(keys extent.Ranges) givenUp {
	found := givenUp{Floors: map[string]int64{}}
	for r := range v.View.Tenants().WithAnnexes() {
		if (r.Floor != 0 || len(r.Series) > 0) && keys.Overlaps(rows.TenantRange(r.Name)) {
			if found.Deleted = append(found.Deleted, r.SeriesPurges(tenant.GivenUp)...); r.Floor != 0 {
				found.Floors[r.Name] = r.Floor
			}
		}
	}
	return found
}

func (g givenUp) purges() tenant.ByTenant {
	purges := tenant.Group(g.Deleted)
	for name, floor := range g.Floors {
		purges[name] = append(purges[name], tenant.Purge{Tenant: name, Before: floor})
	}
	return purges
}

// unexcused returns the other rows.
func (g givenUp) unexcused(all []seriesRows) []seriesRows {
	kept, purgesOf := slices.Clone(all), g.purges()
	for i, s := range all {
		if purges := purgesOf[s.Series.Tenant].Selecting(&s.Series, nil); len(purges) > 0 {
			kept[i].Samples = s.Samples.Clone()
			purges.Drop(&kept[i].Samples)
		}
	}
	return kept
}
