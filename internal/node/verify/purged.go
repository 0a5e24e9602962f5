package verify

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Replicas erase a tenant's purged rows at different times, and go on claiming their writes. So each
// leaves out the rows below the floors that it has heard of, and is excused those that another shows.

// floors is how a reply names purges: by the time before which each tenant's rows may be gone.
type floors map[string]int64

// floorsIn returns the floors that this node has heard of, for the tenants on some keys.
func (v *Verifier) floorsIn(keys extent.Ranges) floors {
	found := floors{}
	for r := range v.View.Tenants().WithAnnexes() {
		if r.Floor != 0 && keys.Overlaps(rows.TenantRange(r.Name)) {
			found[r.Name] = r.Floor
		}
	}
	return found
}

func (f floors) purges() tenant.ByTenant {
	purges := make(tenant.ByTenant, len(f))
	for name, floor := range f {
		purges[name] = tenant.Purges{{Tenant: name, Before: floor}}
	}
	return purges
}

// above returns the rows that no floor excuses.
func (f floors) above(all []seriesRows) []seriesRows {
	kept, purgesOf := slices.Clone(all), f.purges()
	for i, s := range all {
		if purges := purgesOf[s.Series.Tenant]; len(purges) > 0 {
			kept[i].Samples = s.Samples.Clone()
			purges.Drop(&s.Series, &kept[i].Samples)
		}
	}
	return kept
}
