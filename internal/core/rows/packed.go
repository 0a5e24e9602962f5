package rows

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// The bits of the byte that starts each encoded sample.
const (
	rowValueBytes = 0x0f // how many of the value's high bytes follow
	rowNewTime    = 0x10 // the time is not the previous time
	rowExtra      = 0x20 // an extra follows

	// rowWindowBytes is the flags and a whole word, which are loaded and stored together.
	rowWindowBytes = 9
)

// Packed is a batch in its encoded form, which never changes. It is made once and
// copied to the log and to every link. Samples do not depend on refs, so a replica
// logs the very bytes that it received, and only numbers the series its own way.
type Packed struct {
	// Series has the series of each row.
	Series []*Handle

	refs []byte // of Series, in runs
	// samples is well formed, and has rowWindowBytes of capacity to spare.
	samples    []byte
	minT, maxT int64
	// longBytes is the memory of its wide series.
	longBytes int64
}

// wideBytes is the memory of its own from which a series counts in each batch that has it. A table has no room for
// many such series, so a batch may be all that keeps one alive.
const wideBytes = 512

// longTally adds up the distinct series that are wide. The zero value is empty.
type longTally struct {
	seen  map[*Handle]bool
	bytes int64
}

func (t *longTally) add(h *Handle) {
	if h.count == spelledOut || h.added > wideBytes/addedUnit {
		t.addIfWide(h)
	}
}

func (t *longTally) addIfWide(h *Handle) {
	if h.count == spelledOut && len(h.spelled().labels) <= wideBytes || t.seen[h] {
		return
	}
	if t.seen == nil {
		t.seen = map[*Handle]bool{}
	}
	t.seen[h] = true
	t.bytes += h.OwnBytes()
}

// Pack encodes a batch. The result shares no memory with it.
func (b *Batch) Pack() *Packed {
	const usualRowBytes = 6
	p := &Packed{Series: slices.Clone(b.Series)}
	p.minT, p.maxT = b.Bounds()
	var refs runWriter
	var long longTally
	var previous int64
	buf := make([]byte, 0, usualRowBytes*b.Len()+2*rowWindowBytes)
	for i, t := range b.Times {
		refs.add(b.Series[i].Ref(), 1)
		long.add(b.Series[i])
		flags, size := len(buf), 8-bits.TrailingZeros64(b.Values[i])/8
		buf = binary.BigEndian.AppendUint64(append(buf, byte(size)), b.Values[i])[:flags+1+size]
		if t != previous {
			buf[flags] |= rowNewTime
			buf, previous = binary.AppendVarint(buf, t-previous), t
		}
		if extra := b.Extra(i); extra != "" {
			buf[flags] |= rowExtra
			buf = fields.AppendSized(buf, extra)
		}
	}
	p.refs, p.samples, p.longBytes = refs.finish(), slices.Grow(buf, rowWindowBytes), long.bytes
	return p
}

// Join returns a batch with the rows of some others, in their order.
func Join(batches []*Packed) *Packed {
	if len(batches) == 1 {
		return batches[0]
	}
	all := NewLoose()
	for _, p := range batches {
		p.Visit(all.AddAll)
	}
	var joined *Packed
	all.Visit(func(b *Batch) { joined = b.Pack() })
	return joined
}

// Len returns the number of rows.
func (p *Packed) Len() int { return len(p.Series) }

// Bounds returns the earliest and latest time. Without rows, minT is greater than maxT.
func (p *Packed) Bounds() (minT, maxT int64) {
	if p.Len() == 0 {
		return math.MaxInt64, math.MinInt64
	}
	return p.minT, p.maxT
}

// Bytes returns the memory that the rows take. Series are shared, and count only if they are wide.
func (p *Packed) Bytes() int64 {
	return int64(8*len(p.Series)+len(p.refs)+len(p.samples)) + p.longBytes
}

// WideBytes returns the share of that which is for its series.
func (p *Packed) WideBytes() int64 { return p.longBytes }

// Unpack is the inverse of [Batch.Pack].
func (p *Packed) Unpack() *Batch {
	b := &Batch{Series: slices.Clone(p.Series)}
	readSamples(p.samples, p.Len(), &b.Samples)
	return b
}

var scratchBatches = sync.Pool{New: func() any { return new(Batch) }}

// Visit is Unpack for a caller that neither changes nor keeps the batch.
func (p *Packed) Visit(visit func(*Batch)) {
	b := scratchBatches.Get().(*Batch)
	b.Series = p.Series
	readSamples(p.samples, p.Len(), &b.Samples)
	visit(b)
	b.Series, b.Extras = nil, nil
	scratchBatches.Put(b)
}

// setSamples copies encoded, and fails unless it is one sample for each series.
func (p *Packed) setSamples(encoded []byte) error {
	p.samples = append(make([]byte, 0, len(encoded)+rowWindowBytes), encoded...)
	b := scratchBatches.Get().(*Batch)
	defer scratchBatches.Put(b)
	if err := readAllSamples(p.samples, p.Len(), &b.Samples); err != nil {
		return err
	}
	p.minT, p.maxT = b.Bounds()
	b.Extras = nil
	return nil
}

func readAllSamples(buf []byte, n int, s *Samples) error {
	if !readSamples(buf, n, s) {
		return fmt.Errorf("%w: not the samples of %d rows", ErrMalformed, n)
	}
	return nil
}

// readSamples replaces the contents of s, and reports whether buf is n well-formed samples. It needs rowWindowBytes of spare capacity.
func readSamples(buf []byte, n int, s *Samples) bool {
	times, values := slices.Grow(s.Times[:0], n)[:n], slices.Grow(s.Values[:0], n)[:n]
	*s = Samples{Times: times, Values: values}
	var t int64
	at, end := 0, len(buf)
	for i := range times {
		if at >= end {
			return false
		}
		window := buf[at : at+rowWindowBytes]
		flags := window[0]
		values[i] = binary.BigEndian.Uint64(window[1:]) & valueMasks[flags&rowValueBytes]
		if at += 1 + int(flags&rowValueBytes); flags > 8 {
			if at > end || flags&^(rowNewTime|rowExtra) > 8 {
				return false
			}
			if flags&rowNewTime != 0 {
				step, size := uvarint(buf[at:])
				if t, at = t+protowire.DecodeZigZag(step), at+size; size <= 0 {
					return false
				}
			}
			if flags&rowExtra != 0 {
				if s.Extras == nil {
					s.Extras = make([]string, n)
				}
				c := fields.Cursor{Rest: buf[at:]}
				s.Extras[i] = string(c.Sized())
				if at = end - len(c.Rest); c.Failed {
					return false
				}
			}
		}
		times[i] = t
	}
	return at == end
}

// valueMasks[n] keeps the n high bytes of a word.
var valueMasks = func() (masks [rowValueBytes + 1]uint64) {
	for n := range masks {
		masks[n] = ^(^uint64(0) >> (8 * n))
	}
	return masks
}()
