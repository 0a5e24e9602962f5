package rows

import "sync"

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

// Visit passes the batch to a caller that neither changes nor keeps it, and frees it.
func (l *Loose) Visit(visit func(*Batch)) {
	visit(&l.Batch)
	l.Reset()
	looseBatches.Put(l)
}
