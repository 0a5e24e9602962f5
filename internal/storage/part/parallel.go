package part

import (
	"bytes"
	"context"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// seriesPerCut is the size of one task of a parallel write: several blocks even
// when series are short, since each task ends with a short block.
const seriesPerCut = 4096

// Cuts tiles keys with ranges that hold about equally many of the sorted series from one position up to another.
// Cutting keys evenly would not do, as one tenant's series share a sliver of them.
func Cuts(keys extent.Range, series rows.Sequence, from, to int) []extent.Range {
	var cuts []extent.Range
	n := (to - from) / seriesPerCut
	for i := 1; i < n; i++ {
		if at := rows.KeyAt(series, from+i*(to-from)/n); keys.First.Less(at) && keys.Contains(at) {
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

var pieceBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Encode returns what fill writes, in blocks of w's size. It does not change w,
// so calls may run concurrently.
func (w *Writer) Encode(fill func(*Writer) error) (*Piece, error) {
	buf := pieceBuffers.Get().(*bytes.Buffer)
	buf.Reset()
	sub := NewWriter(buf, w.blockBytes)
	sub.yield = w.yield
	if err := fill(sub); err != nil {
		return nil, err
	}
	if err := sub.endBlock(); err != nil {
		return nil, err
	}
	piece := &Piece{blocks: sub.blocks, raw: buf.Bytes(), tenants: sub.tenants}
	if len(piece.raw) <= keptBytes {
		piece.raw = bytes.Clone(piece.raw)
		pieceBuffers.Put(buf)
	}
	return piece, nil
}

// Copy returns adjacent blocks, verified, as a piece.
func (r *Reader) Copy(blocks []Block) (*Piece, error) {
	piece := &Piece{blocks: blocks, raw: make([]byte, Bytes(blocks))}
	return piece, r.ReadRaw(blocks, piece.raw)
}

// LongestBlock returns the size of the piece's longest block.
func (p *Piece) LongestBlock() (bytes int64) {
	for _, b := range p.blocks {
		bytes = max(bytes, b.Size)
	}
	return bytes
}

// Scan reads the piece back, like Reader.Scan.
func (p *Piece) Scan(yield func(*Contents, error) bool) {
	const name = "being written"
	if bad := check(name, p.blocks, p.raw); len(bad) > 0 {
		yield(nil, bad[0])
		return
	}
	decodeAll(name, p.blocks, p.raw, yield)
}

// AddPieces calls encode(0) to encode(n-1), as many at a time as the work of ctx may, and writes
// the pieces in that order. It holds only a few pieces for each task.
func (w *Writer) AddPieces(ctx context.Context, rt sched.Runtime, n int, encode func(i int) (*Piece, error)) error {
	if err := w.endBlock(); err != nil {
		return err
	}
	w.yield = func() { pace.Yield(ctx) }
	const piecesPerTask = 4
	for first := 0; first < n; {
		width := pace.Width(ctx)
		pieces := make([]*Piece, min(width*piecesPerTask, n-first))
		err := sched.Each(rt, len(pieces), width, func(i int) error {
			return pace.Compute(ctx, func() (err error) {
				pieces[i], err = encode(first + i)
				return err
			})
		})
		first += len(pieces)
		if err != nil {
			return err
		}
		for _, p := range pieces {
			w.tenants = append(w.tenants, p.tenants...)
			if err := w.write(p.blocks, p.raw); err != nil {
				return err
			}
		}
	}
	return nil
}

// Parallel calls fill for each of the sorted, disjoint cuts, as AddPieces does.
func (w *Writer) Parallel(ctx context.Context, rt sched.Runtime, cuts []extent.Range, fill func(extent.Range, *Writer) error) error {
	return w.AddPieces(ctx, rt, len(cuts), func(i int) (*Piece, error) {
		return w.Encode(func(sub *Writer) error { return fill(cuts[i], sub) })
	})
}
