package part

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Filter chooses rows of a block by series and time. The pages of other rows are not decoded.
type Filter struct {
	Keys extent.Range
	// Times returns those at which the rows of a series on Keys are chosen. It may reuse the result, and must not keep the series.
	Times func(*rows.Series) extent.Periods
}

// each calls visit for each series of a block that may have chosen rows, until that fails or says to stop.
func (f Filter) each(c *Contents, visit func(s *rows.Series, i int, times extent.Periods) (stop bool, err error)) (stopped bool, err error) {
	var names Borrower
	for i := c.Search(f.Keys.First); i < c.Len() && f.Keys.Contains(c.Key(i)); i++ {
		series, err := names.Borrow(c, i)
		if err != nil {
			return false, err
		}
		if times := f.Times(series); len(times) > 0 {
			if stop, err := visit(series, i, times); stop || err != nil {
				return stop, err
			}
		}
	}
	return false, nil
}

// AddFiltered writes the chosen rows of a block. Its series must follow all that were written before.
func (w *Writer) AddFiltered(c *Contents, f Filter) error {
	var kept, scratch rows.Samples
	_, err := f.each(c, func(s *rows.Series, i int, times extent.Periods) (bool, error) {
		if len(times) == 1 {
			return false, w.AddRows(s, c, i, times[0].MinTime, times[0].MaxTime, &scratch)
		}
		return false, w.addPeriods(s, c, i, times, &kept, &scratch)
	})
	return err
}

// addPeriods is AddRows for several periods. Short ones share a page.
func (w *Writer) addPeriods(s *rows.Series, c *Contents, i int, times extent.Periods, kept, scratch *rows.Samples) error {
	kept.Reset()
	for _, p := range times {
		for run, err := range c.Runs(i, p.MinTime, p.MaxTime, scratch) {
			if err != nil {
				return err
			}
			if kept.AppendAll(run); kept.Len() >= maxPageRows {
				if err := w.Extend(s, kept); err != nil {
					return err
				}
				kept.Reset()
			}
		}
	}
	return w.Extend(s, kept)
}

// Sift returns new blocks, and their bytes, that answer for those of some keys which adjacent blocks answer for, and
// have only their rows of some periods. raw is the verified bytes of those blocks.
func (r *Reader) Sift(
	ctx context.Context, blocks []Block, raw []byte, keys extent.Range, periods extent.Periods, blockBytes int64,
) ([]Block, []byte, error) {
	keys, ok := keys.Intersect(KeysOf(blocks))
	if !ok {
		return nil, nil, fmt.Errorf("sift part %s: the blocks have none of the keys", r.name)
	}
	var out bytes.Buffer
	w := NewWriter(&out, blockBytes)
	filter := Filter{keys, func(*rows.Series) extent.Periods {
		pace.Yield(ctx)
		return periods
	}}
	for _, b := range blocks {
		contents, err := Decode(r.name, b, raw[:b.Size])
		if err == nil {
			err = w.AddFiltered(contents, filter)
		}
		if raw = raw[b.Size:]; err != nil {
			return nil, nil, err
		}
	}
	err := w.endBlocks(keys)
	return w.blocks, out.Bytes(), err
}

// HasRows reports whether the part has a row of a tenant between two times, both inclusive.
func (r *Reader) HasRows(name string, minT, maxT int64) (bool, error) {
	bounds := extent.Period{MinTime: minT, MaxTime: maxT}
	return r.has(name, bounds, extent.Ranges{extent.All}, func(s *rows.Series) (extent.Period, bool) { return bounds, s.Tenant == name })
}

// HasPurged reports whether the part has a row that a purge takes.
func (r *Reader) HasPurged(p tenant.Purge) (bool, error) {
	return r.MayHavePurged(p, extent.Ranges{extent.All})
}

// MayHavePurged is HasPurged for a part whose blocks cannot be read unless they have a live key. Those count as having any row.
func (r *Reader) MayHavePurged(p tenant.Purge, live extent.Ranges) (bool, error) {
	return r.has(p.Tenant, p.Bounds(), live, p.Times)
}

// has looks, within bounds, for a row of a tenant at the times that are sought of its series. It reads no further than the first.
func (r *Reader) has(name string, bounds extent.Period, live extent.Ranges, sought func(*rows.Series) (extent.Period, bool)) (bool, error) {
	if _, listed := slices.BinarySearch(r.footer.Tenants, name); !listed {
		return false, nil
	}
	var one [1]extent.Period
	filter := Filter{rows.TenantRange(name), func(s *rows.Series) extent.Periods {
		if times, ok := sought(s); ok {
			return append(one[:0], times)
		}
		return nil
	}}
	var scratch rows.Samples
	for _, b := range r.footer.BlocksIn(filter.Keys) {
		if !b.During(bounds.MinTime, bounds.MaxTime) {
			continue
		}
		if !live.Overlaps(b.Keys) {
			return true, nil
		}
		contents, err := r.Block(b)
		if err != nil {
			return false, err
		}
		has, err := filter.each(contents, func(_ *rows.Series, i int, times extent.Periods) (bool, error) {
			return contents.HasRows(i, times[0].MinTime, times[0].MaxTime, &scratch)
		})
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}
