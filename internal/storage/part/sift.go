package part

import (
	"bytes"
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Sift returns new blocks, and their bytes, that answer for those of some keys which adjacent blocks answer for, and
// have only their rows of some periods. raw is the verified bytes of those blocks. Other rows are not decoded.
func (r *Reader) Sift(
	ctx context.Context, blocks []Block, raw []byte, keys extent.Range, periods extent.Periods, blockBytes int64,
) ([]Block, []byte, error) {
	keys, ok := keys.Intersect(KeysOf(blocks))
	if !ok {
		return nil, nil, fmt.Errorf("sift part %s: the blocks have none of the keys", r.name)
	}
	var out bytes.Buffer
	w := NewWriter(&out, blockBytes)
	var names Borrower
	s := sifter{w: w, periods: periods}
	for _, b := range blocks {
		contents, err := Decode(r.name, b, raw[:b.Size])
		if raw = raw[b.Size:]; err != nil {
			return nil, nil, err
		}
		for i := contents.Search(keys.First); i < contents.Len() && keys.Contains(contents.Key(i)); i++ {
			pace.Yield(ctx)
			series, err := names.Borrow(contents, i)
			if err == nil {
				err = s.add(series, contents, i)
			}
			if err != nil {
				return nil, nil, err
			}
		}
	}
	err := w.endBlocks(keys)
	return w.blocks, out.Bytes(), err
}

// sifter writes the rows of some periods, which are sorted and disjoint.
type sifter struct {
	w          *Writer
	periods    extent.Periods
	kept, more rows.Samples
}

// add writes those of series i. Short periods share a page.
func (s *sifter) add(series *rows.Series, c *Contents, i int) error {
	s.kept.Reset()
	for _, p := range s.periods {
		for run, err := range c.Runs(i, p.MinTime, p.MaxTime, &s.more) {
			if err != nil {
				return err
			}
			if s.kept.AppendAll(run); s.kept.Len() >= maxPageRows {
				if err := s.w.Extend(series, &s.kept); err != nil {
					return err
				}
				s.kept.Reset()
			}
		}
	}
	return s.w.Extend(series, &s.kept)
}
