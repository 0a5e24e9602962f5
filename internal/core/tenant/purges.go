package tenant

import (
	"math"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// One look at a row says whether a purge takes it, whichever log, part, replica or backup it is in. [Purge.Times] is
// that look. Whatever finds or drops such rows asks it, directly or through the methods here, and compares no times itself.

// Purge is some rows that are given up: those of one tenant before a time. Backups store it.
type Purge struct {
	Tenant string `json:"tenant" cbor:"1,keyasint"`
	// Before is math.MaxInt64 for a whole tenant.
	Before int64 `json:"before" cbor:"2,keyasint"`
}

// Times returns the times at which the purge takes the rows of a series, if it takes any.
func (p Purge) Times(s *rows.Series) (_ extent.Period, takes bool) {
	return p.Bounds(), s.Tenant == p.Tenant && p.Before > math.MinInt64
}

// Takes reports whether the purge takes a row of a write. It spells out the series only if the tenant and the time fit.
func (p Purge) Takes(h *rows.Handle, time int64) bool {
	if !p.During(time, time) || h.Tenant() != p.Tenant {
		return false
	}
	times, takes := p.Times(h.Series())
	return takes && times.MinTime <= time && time <= times.MaxTime
}

// Keys says where to look for the purge's rows. Another tenant may share them.
func (p Purge) Keys() extent.Range { return rows.TenantRange(p.Tenant) }

// Bounds says when to look for them.
func (p Purge) Bounds() extent.Period {
	return extent.Period{MinTime: math.MinInt64, MaxTime: max(p.Before, math.MinInt64+1) - 1}
}

// During reports whether the purge may take rows from minT to maxT, inclusive.
func (p Purge) During(minT, maxT int64) bool { return minT < p.Before }

// From returns the earliest time that a row of the purge's tenant can have. An annex has only its one day.
func (p Purge) From() int64 {
	if rows.IsAnnex(p.Tenant) {
		return extent.LastingDay.Start()
	}
	return math.MinInt64
}

// Reaches reports whether the purge may take rows of a day.
func (p Purge) Reaches(day extent.Day) bool {
	return p.From() <= day.End() && p.During(day.Start(), day.End())
}

// Purges is sorted by key. The methods that take a series try each purge, so narrow a long list first with ByTenant.
type Purges []Purge

// Purges returns what the rules have nodes erase.
func (rs Rules) Purges() (purges Purges) {
	for r := range rs.WithAnnexes() {
		// Never past the floor, so that one damaged value erases nothing that clients can see.
		if before := min(r.Purged, r.Floor); before > 0 {
			purges = append(purges, Purge{r.Name, before})
		}
	}
	slices.SortStableFunc(purges, func(a, b Purge) int { return a.Keys().First.Compare(b.Keys().First) })
	return purges
}

// In returns the purges whose keys overlap a range, as a slice of ps.
func (ps Purges) In(keys extent.Range) Purges {
	rest := ps[sort.Search(len(ps), func(i int) bool { return !ps[i].Keys().Last.Less(keys.First) }):]
	n := sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys().First) })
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

// Drop removes from a series' samples, which are sorted, those that the purges take.
func (ps Purges) Drop(s *rows.Series, samples *rows.Samples) {
	for _, p := range ps {
		if times, takes := p.Times(s); takes {
			samples.Remove(times.MinTime, times.MaxTime)
		}
	}
}

// Kept returns the times within a period at which the purges leave a series' rows. It overwrites scratch, which may be nil.
func (ps Purges) Kept(s *rows.Series, within extent.Period, scratch extent.Periods) extent.Periods {
	kept := scratch[:0]
	if within.MinTime <= within.MaxTime {
		kept = append(kept, within)
	}
	for _, p := range ps {
		if times, takes := p.Times(s); takes {
			kept = kept.Remove(times)
		}
	}
	return kept
}

// Floor returns the time before which some purges of one tenant take every row that it has.
func (ps Purges) Floor() int64 {
	floor := int64(math.MinInt64)
	for _, p := range ps {
		floor = max(floor, p.Before)
	}
	return floor
}

// ByTenant has the purges of each tenant that has any.
type ByTenant map[string]Purges

// Group returns purges, which need not be sorted, by tenant.
func Group(purges []Purge) ByTenant {
	groups := make(ByTenant, len(purges))
	for _, p := range purges {
		groups[p.Tenant] = append(groups[p.Tenant], p)
	}
	return groups
}
