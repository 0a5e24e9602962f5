package part

import (
	"bytes"
	"context"
	"fmt"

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
	// Less has rows that AddFiltered leaves out all the same.
	Less tenant.ByTenant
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
	var less tenant.Purges
	_, err := f.each(c, func(s *rows.Series, i int, times extent.Periods) (bool, error) {
		if less = f.Less[s.Tenant].Selecting(s, less); len(times) == 1 && len(less) == 0 {
			return false, w.AddRows(s, c, i, times[0].MinTime, times[0].MaxTime, &scratch)
		}
		return false, w.addPeriods(s, c, i, times, less, &kept, &scratch)
	})
	return err
}

// addPeriods is AddRows for several periods, less the rows of some purges. Short periods share a page.
func (w *Writer) addPeriods(s *rows.Series, c *Contents, i int, times extent.Periods, less tenant.Purges, kept, scratch *rows.Samples) error {
	kept.Reset()
	for _, p := range times {
		for run, err := range c.Runs(i, p.MinTime, p.MaxTime, scratch) {
			if err != nil {
				return err
			}
			less.Drop(run)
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
	filter := Filter{Keys: keys, Times: func(*rows.Series) extent.Periods {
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
