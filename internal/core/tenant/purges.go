package tenant

import (
	"math"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// One look at a row says whether a purge takes it, whichever log, part, replica or backup it is in. [Purge.Selects] and
// [Purge.Takes] are that look. Whatever finds or drops such rows asks them, directly or through the methods here, and compares no times itself.

// Purge is some rows that are given up: those of one tenant before a time, or those of a deletion of series. Backups store it.
type Purge struct {
	Tenant string `json:"tenant" cbor:"1,keyasint"`
	// Before is math.MaxInt64 for a whole tenant.
	Before int64 `json:"before" cbor:"2,keyasint"`
	// Series, if set, has the rows. Before is then math.MinInt64, so that whatever looks only at that takes none.
	Series *Scope `json:"series,omitempty" cbor:"3,keyasint,omitempty"`
}

// PurgeOf returns that of a tenant's deletion of series.
func PurgeOf(tenant string, s *Scope) Purge {
	return Purge{Tenant: tenant, Before: math.MinInt64, Series: s}
}

// Selects reports whether the purge may take rows of a series.
func (p Purge) Selects(s *rows.Series) bool {
	return s.Tenant == p.Tenant && (p.Series == nil || p.Series.Selects(s.Labels))
}

// Takes reports whether the purge takes a row of a series that it selects.
func (p Purge) Takes(time int64, extra string) bool {
	if p.Series != nil {
		return p.Series.Takes(time, extra)
	}
	return time < p.Before
}

// Same reports whether two purges take the same rows.
func (p Purge) Same(o Purge) bool {
	return p == o || p.Series != nil && o.Series != nil && p.Series.ID == o.Series.ID
}

// MayLieIn reports whether the purge may take rows on some keys, from minT to maxT.
func (p Purge) MayLieIn(keys extent.Range, minT, maxT int64) bool {
	return p.During(minT, maxT) && p.Keys().Overlaps(keys) && (p.Series == nil || p.Series.MayLieIn(p.Tenant, extent.Ranges{keys}))
}

// Keys says where to look for the purge's rows. Another tenant may share them.
func (p Purge) Keys() extent.Range { return rows.TenantRange(p.Tenant) }

// Bounds says when to look for them.
func (p Purge) Bounds() extent.Period {
	if p.Series != nil {
		return extent.Period{MinTime: p.Series.MinTime, MaxTime: p.Series.MaxTime}
	}
	return extent.Period{MinTime: math.MinInt64, MaxTime: max(p.Before, math.MinInt64+1) - 1}
}

// During reports whether the purge may take rows from minT to maxT, inclusive.
func (p Purge) During(minT, maxT int64) bool {
	return minT < p.Before || p.Series != nil && p.Series.During(minT, maxT)
}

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

// Purges returns what the policies have nodes erase.
func (rs Policies) Purges() (purges Purges) {
	for r := range rs.WithAnnexes() {
		// Never past the floor, so that one damaged value erases nothing that clients can see.
		if before := min(r.Purged, r.Floor); before > 0 {
			purges = append(purges, Purge{Tenant: r.Name, Before: before})
		}
		purges = append(purges, r.SeriesPurges(Purged)...)
	}
	slices.SortStableFunc(purges, func(a, b Purge) int { return a.Keys().First.Compare(b.Keys().First) })
	return purges
}

// GivesUp reports whether the policies have given up the rows of a purge.
func (rs Policies) GivesUp(p Purge) bool {
	r := rs.Of(p.Tenant)
	return r.Floor > p.Bounds().MaxTime || p.Series != nil && r.Series.Find(p.Series.ID).Stage >= GivenUp
}

// Spared returns those purges of an earlier table whose rows this one keeps, or has yet to decide on.
func (rs Policies) Spared(earlier Policies) Purges {
	return slices.DeleteFunc(earlier.Purges(), func(p Purge) bool {
		if rs.GivesUp(p) {
			return true
		}
		// A deletion of series that has left no trace has expired with its rows.
		r := rs.Of(p.Tenant)
		return p.Series != nil && r.AllSeries().Find(p.Series.ID).Stage == 0 && !slices.Contains(r.UndoneSeries, p.Series.ID)
	})
}

// In returns the purges whose keys overlap a range, as a slice of ps.
func (ps Purges) In(keys extent.Range) Purges {
	rest := ps[sort.Search(len(ps), func(i int) bool { return !ps[i].Keys().Last.Less(keys.First) }):]
	n := sort.Search(len(rest), func(i int) bool { return keys.Last.Less(rest[i].Keys().First) })
	return rest[:n:n]
}

// Has reports whether one of the purges is the same as p.
func (ps Purges) Has(p Purge) bool { return slices.ContainsFunc(ps.In(p.Keys()), p.Same) }

// Of returns the purge of a tenant's rows before a time, if there is one.
func (ps Purges) Of(name string) (Purge, bool) {
	for _, p := range ps.In(rows.TenantRange(name)) {
		if p.Tenant == name && p.Series == nil {
			return p, true
		}
	}
	return Purge{}, false
}

// Selecting returns the purges that select a series. It overwrites scratch, which may be nil.
func (ps Purges) Selecting(s *rows.Series, scratch Purges) Purges {
	scratch = scratch[:0]
	for _, p := range ps {
		if p.Selects(s) {
			scratch = append(scratch, p)
		}
	}
	return scratch
}

// Take reports whether any takes a row of a series that they all select.
func (ps Purges) Take(time int64, extra string) bool {
	return slices.ContainsFunc(ps, func(p Purge) bool { return p.Takes(time, extra) })
}

// Drop removes those rows from the sorted samples of such a series.
func (ps Purges) Drop(samples *rows.Samples) {
	for _, p := range ps {
		if p.Series != nil {
			p.Series.Drop(samples)
		} else if p.Before > math.MinInt64 {
			samples.Remove(math.MinInt64, p.Before-1)
		}
	}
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
