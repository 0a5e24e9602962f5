package verify

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Replicas erase a tenant's purged rows at different times, and go on claiming their writes. So each
// leaves out the rows below the floors that it has heard of, and is excused those that another shows.

// floors has the time before which each tenant's rows may be gone.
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

// above returns the rows that no floor excuses.
func (f floors) above(all []seriesRows) []seriesRows {
	kept := slices.Clone(all)
	for i, s := range all {
		if floor, ok := f[s.Series.Tenant]; ok {
			kept[i].Samples = s.Samples.Clone()
			kept[i].Samples.Trim(floor, math.MaxInt64)
		}
	}
	return kept
}
