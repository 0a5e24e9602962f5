package part

import (
	"bytes"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Sift returns new blocks, and their bytes, that answer for the same keys as adjacent blocks but have only their
// rows of some periods. raw is the verified bytes of those blocks. Pages outside the periods are not decoded.
func (r *Reader) Sift(blocks []Block, raw []byte, periods extent.Periods, blockBytes int64) ([]Block, []byte, error) {
	var out bytes.Buffer
	w := NewWriter(&out, blockBytes)
	var names Borrower
	var kept, more rows.Samples
	for _, b := range blocks {
		contents, err := Decode(r.name, b, raw[:b.Size])
		if raw = raw[b.Size:]; err != nil {
			return nil, nil, err
		}
		for i := range contents.Len() {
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
	err := w.endBlocks(KeysOf(blocks))
	return w.blocks, out.Bytes(), err
}
