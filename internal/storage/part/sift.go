package part

import (
	"bytes"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Sift returns new blocks, and their bytes, that answer for those of some keys which adjacent blocks answer for, and
// have only their rows of some periods. raw is the verified bytes of those blocks. Other rows are not decoded.
func (r *Reader) Sift(blocks []Block, raw []byte, keys extent.Range, periods extent.Periods, blockBytes int64) ([]Block, []byte, error) {
	keys, ok := keys.Intersect(KeysOf(blocks))
	if !ok {
		return nil, nil, fmt.Errorf("sift part %s: the blocks have none of the keys", r.name)
	}
	var out bytes.Buffer
	w := NewWriter(&out, blockBytes)
	var names Borrower
	var kept, more rows.Samples
	for _, b := range blocks {
		contents, err := Decode(r.name, b, raw[:b.Size])
		if raw = raw[b.Size:]; err != nil {
			return nil, nil, err
		}
		for i := contents.Search(keys.First); i < contents.Len() && keys.Contains(contents.Key(i)); i++ {
			kept.Reset()
			for _, p := range periods {
				if err := contents.Samples(i, p.MinTime, p.MaxTime, &more); err != nil {
					return nil, nil, err
				}
				kept.Merge(&more)
			}
			if kept.Len() == 0 {
				continue
			}
			series, err := names.Borrow(contents, i)
			if err == nil {
				err = w.Add(series, &kept)
			}
			if err != nil {
				return nil, nil, err
			}
		}
	}
	err := w.endBlocks(keys)
	return w.blocks, out.Bytes(), err
}
