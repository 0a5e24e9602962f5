package part

import (
	"bytes"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/rows"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

// seriesPerCut is the size of one task of a parallel write: several blocks even
// when series are short, since each task ends with a short block.
const seriesPerCut = 4096

// Cuts tiles keys with ranges that hold about equally many of the sorted series.
// Cutting keys evenly would not do, as one tenant's series share a sliver of them.
func Cuts(keys extent.Range, series []*rows.Series) []extent.Range {
	var cuts []extent.Range
	n := len(series) / seriesPerCut
	for i := 1; i < n; i++ {
		if at := series[i*len(series)/n].Key; keys.First.Less(at) && keys.Contains(at) {
			cuts = append(cuts, extent.Range{First: keys.First, Last: at.Prev()})
			keys.First = at
		}
	}
	return append(cuts, keys)
}

// Piece is a run of blocks encoded in memory, to be added to a part.
type Piece struct {
	blocks  []Block
	raw     []byte
	tenants []string
}

// Encode returns what fill writes, in blocks of w's size. It does not change w,
// so calls may run concurrently.
func (w *Writer) Encode(fill func(*Writer) error) (*Piece, error) {
	var buf bytes.Buffer
	sub := NewWriter(&buf, w.blockBytes)
	if err := fill(sub); err != nil {
		return nil, err
	}
	if err := sub.endBlock(); err != nil {
		return nil, err
	}
	return &Piece{blocks: sub.blocks, raw: buf.Bytes(), tenants: sub.tenants}, nil
}

// Scan reads the piece back, like Reader.Scan.
func (p *Piece) Scan(yield func(*Contents, error) bool) {
	(&Reader{name: "being written", file: bytes.NewReader(p.raw)}).Scan(p.blocks)(yield)
}

// AddPiece writes a piece whose keys follow everything written before.
func (w *Writer) AddPiece(p *Piece) error {
	if err := w.endBlock(); err != nil {
		return err
	}
	w.tenants = append(w.tenants, p.tenants...)
	return w.write(p.blocks, p.raw)
}

// Parallel calls fill for each of the sorted, disjoint cuts, width at a time,
// and writes the results in order. It holds a few cuts' blocks for each task.
func (w *Writer) Parallel(rt sched.Runtime, width int, cuts []extent.Range, fill func(extent.Range, *Writer) error) error {
	if width <= 1 || len(cuts) == 1 {
		for _, keys := range cuts {
			if err := fill(keys, w); err != nil {
				return err
			}
		}
		return nil
	}
	const cutsPerTask = 4
	for wave := range slices.Chunk(cuts, width*cutsPerTask) {
		pieces := make([]*Piece, len(wave))
		err := sched.Each(rt, len(wave), width, func(i int) (err error) {
			pieces[i], err = w.Encode(func(sub *Writer) error { return fill(wave[i], sub) })
			return err
		})
		for i := 0; i < len(pieces) && err == nil; i++ {
			err = w.AddPiece(pieces[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
