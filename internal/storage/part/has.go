package part

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// search looks for a row of a tenant between two times. It reads no further than the first.
type search struct {
	tenant string
	times  extent.Period
	// block, series and row narrow that, if they are set. row is asked of the last series that has passed.
	block  func(Block) bool
	series func(*rows.Series) bool
	row    func(time int64, extra string) bool
	// each, if set, is told of every series with such a row, and the search goes on.
	each func(*rows.Series)
	// live, if set, has the keys of the blocks that can be read. The others count as having any row.
	live *extent.Ranges
}

// HasRows reports whether the part has a row of a tenant between two times, both inclusive.
func (r *Reader) HasRows(name string, minT, maxT int64) (bool, error) {
	return r.has(search{tenant: name, times: extent.Period{MinTime: minT, MaxTime: maxT}})
}

// HasPurged reports whether the part has a row that a purge takes.
func (r *Reader) HasPurged(p tenant.Purge) (bool, error) {
	return r.MayHavePurged(p, extent.Ranges{extent.All})
}

// MayHavePurged is HasPurged for a part whose blocks cannot be read unless they have a live key. Those count as having any row.
func (r *Reader) MayHavePurged(p tenant.Purge, live extent.Ranges) (bool, error) {
	return r.has(search{
		tenant: p.Tenant, times: p.Bounds(), series: p.Selects, row: p.Takes, live: &live,
		block: func(b Block) bool { return p.MayLieIn(b.Keys, b.MinTime, b.MaxTime) },
	})
}

// HasPurgedOnlyBy reports whether the part has a row, within some times, that one purge takes and none of its tenant's others does.
func (r *Reader) HasPurgedOnlyBy(p tenant.Purge, others tenant.Purges, times extent.Period) (bool, error) {
	var selecting tenant.Purges
	return r.has(search{
		tenant: p.Tenant, times: times,
		block: func(b Block) bool { return p.MayLieIn(b.Keys, b.MinTime, b.MaxTime) },
		series: func(s *rows.Series) bool {
			selecting = others.Selecting(s, selecting)
			return p.Selects(s)
		},
		row: func(time int64, extra string) bool { return p.Takes(time, extra) && !selecting.Take(time, extra) },
	})
}

// HasUnpurged reports whether the part has a row of a tenant that none of its purges takes.
func (r *Reader) HasUnpurged(name string, purges tenant.Purges) (bool, error) {
	var selecting tenant.Purges
	return r.has(search{
		tenant: name, times: extent.Period{MinTime: purges.Floor(), MaxTime: math.MaxInt64},
		series: func(s *rows.Series) bool {
			selecting = purges.Selecting(s, selecting)
			return true
		},
		row: func(time int64, extra string) bool { return !selecting.Take(time, extra) },
	})
}

// Surviving returns those of some sorted keys at which the part has a row of a tenant that none of its purges takes.
// It reads only the blocks with a live key.
func (r *Reader) Surviving(name string, purges tenant.Purges, keys []extent.Key, live extent.Ranges) (found []extent.Key, err error) {
	var selecting tenant.Purges
	_, err = r.has(search{
		tenant: name, times: extent.Period{MinTime: math.MinInt64, MaxTime: math.MaxInt64},
		block: func(b Block) bool {
			i, _ := slices.BinarySearchFunc(keys, b.Keys.First, extent.Key.Compare)
			return i < len(keys) && b.Keys.Contains(keys[i]) && live.Overlaps(b.Keys)
		},
		series: func(s *rows.Series) bool {
			_, sought := slices.BinarySearchFunc(keys, s.Key, extent.Key.Compare)
			if sought {
				selecting = purges.Selecting(s, selecting)
			}
			return sought
		},
		row:  func(time int64, extra string) bool { return !selecting.Take(time, extra) },
		each: func(s *rows.Series) { found = append(found, s.Key) },
	})
	return found, err
}

func (r *Reader) has(s search) (bool, error) {
	if _, listed := slices.BinarySearch(r.footer.Tenants, s.tenant); !listed {
		return false, nil
	}
	times := extent.Periods{s.times}
	filter := Filter{Keys: rows.TenantRange(s.tenant), Times: func(series *rows.Series) extent.Periods {
		if series.Tenant == s.tenant && (s.series == nil || s.series(series)) {
			return times
		}
		return nil
	}}
	var blocks []Block
	for _, b := range r.footer.BlocksIn(filter.Keys) {
		if !b.During(s.times.MinTime, s.times.MaxTime) || s.block != nil && !s.block(b) {
			continue
		}
		if s.live != nil && !s.live.Overlaps(b.Keys) {
			return true, nil
		}
		blocks = append(blocks, b)
	}
	var scratch rows.Samples
	// The first block often decides. The others are read in runs, since S3 takes long for each request.
	first := min(len(blocks), 1)
	for _, some := range [...][]Block{blocks[:first], blocks[first:]} {
		for contents, err := range r.ScanUnheld(some) { // and not through the cache, which is for queries
			if err != nil {
				return false, err
			}
			has, err := filter.each(contents, func(series *rows.Series, i int, _ extent.Periods) (bool, error) {
				has, err := s.in(contents, i, &scratch)
				if has && s.each != nil {
					s.each(series)
				}
				return has && s.each == nil, err
			})
			if has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}

// in searches one series of a block.
func (s search) in(c *Contents, i int, scratch *rows.Samples) (bool, error) {
	// The first page usually decides, and is far less to decode than a run.
	if has, err := c.HasRows(i, s.times.MinTime, s.times.MaxTime, scratch); !has || s.row == nil || s.row(scratch.Times[0], scratch.Extra(0)) {
		return has, err
	}
	for run, err := range c.Runs(i, s.times.MinTime, s.times.MaxTime, scratch) {
		if err != nil {
			return false, err
		}
		for j, t := range run.Times {
			if s.row(t, run.Extra(j)) {
				return true, nil
			}
		}
	}
	return false, nil
}
