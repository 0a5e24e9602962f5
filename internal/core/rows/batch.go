package rows

import (
	"math"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Batch is rows of any series in any order: Series[i] owns sample i. The methods
// of Samples that reorder or drop samples do not apply to it.
type Batch struct {
	Series []*Handle
	Samples
}

// Write is a batch as one shard's replicas commit it. Every row lies in Keys,
// which is the shard's range, and in Day.
type Write struct {
	ID    extent.WriteID
	Keys  extent.Range
	Day   extent.Day
	Batch *Packed
}

// NewBatch returns an empty batch with room for the given number of rows.
func NewBatch(rows int) *Batch {
	return &Batch{
		Series:  make([]*Handle, 0, rows),
		Samples: Samples{Times: make([]int64, 0, rows), Values: make([]uint64, 0, rows)},
	}
}

// Add appends one row.
func (b *Batch) Add(s Name, t int64, v uint64, extra string) {
	h, ok := s.(*Handle)
	if !ok {
		h = b.handleFor(s.(*Series))
	}
	b.Series = append(b.Series, h)
	b.Append(t, v, extra)
}

func (b *Batch) handleFor(s *Series) *Handle {
	if n := len(b.Series); n > 0 && b.Series[n-1].index == unnumbered && s.Is(b.Series[n-1]) {
		return b.Series[n-1]
	}
	return s.Handle()
}

// AddAll appends every row of other.
func (b *Batch) AddAll(other *Batch) {
	b.Series = append(b.Series, other.Series...)
	b.AppendAll(&other.Samples)
}

// Reset empties b and keeps its memory.
func (b *Batch) Reset() {
	clear(b.Series)
	b.Series = b.Series[:0]
	b.Samples.Reset()
}

// Bounds returns the earliest and latest time. For an empty batch, minT is
// greater than maxT.
func (b *Batch) Bounds() (minT, maxT int64) {
	minT, maxT = math.MaxInt64, math.MinInt64
	for _, t := range b.Times {
		minT, maxT = min(minT, t), max(maxT, t)
	}
	return minT, maxT
}

// Loose is an unpacked batch in memory that is used again, so it serves for one Visit.
type Loose struct{ Batch }

var looseBatches = sync.Pool{New: func() any { return new(Loose) }}

// NewLoose returns an empty batch.
func NewLoose() *Loose { return looseBatches.Get().(*Loose) }

// Bytes returns the memory that the rows take.
func (l *Loose) Bytes() int64 {
	const rowBytes = 3 * 8
	bytes := int64(rowBytes * l.Len())
	for _, extra := range l.Extras {
		bytes += int64(len(extra))
	}
	return bytes
}

// WideBytes returns the memory of the wide series.
func (l *Loose) WideBytes() int64 {
	var long longTally
	for _, h := range l.Series {
		long.add(h)
	}
	return long.bytes
}

// Visit passes the batch to a caller that neither changes nor keeps it, and frees it.
func (l *Loose) Visit(visit func(*Batch)) {
	visit(&l.Batch)
	l.Reset()
	looseBatches.Put(l)
}
