package extent

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// The byte layouts are in docs/formats/extent.md. Each value has exactly one
// encoding, and an empty set is no bytes.

// ErrMalformed is the cause of every decoding error.
var ErrMalformed = errors.New("extent: malformed encoding")

const keyBytes = 16

// Digest is a 128-bit hash of an extent's canonical bytes. It detects
// differences between honest replicas; it is not cryptographic.
type Digest [16]byte

// String returns 32 hex digits.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// DigestOf hashes bytes the way Extent.Digest does, for digests of several extents.
func DigestOf(b []byte) Digest { return xxh3.Hash128(b).Bytes() }

// Digest returns a hash that is equal for equal extents.
func (e Extent) Digest() Digest {
	var buf [512]byte
	return DigestOf(e.Append(buf[:0]))
}

func appendKey(b []byte, k Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, k.Hi), k.Lo)
}

func keyAt(b []byte) Key { return Key{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])} }

// Append appends r's encoding to b.
func (r Range) Append(b []byte) []byte { return appendKey(appendKey(b, r.First), r.Last) }

// Append appends rs's encoding to b.
func (rs Ranges) Append(b []byte) []byte {
	for _, r := range rs {
		b = r.Append(b)
	}
	return b
}

// Append appends s's encoding to b.
func (s IDs) Append(b []byte) []byte {
	for i, r := range s.runs {
		if i > 0 && s.runs[i-1].Stream == r.Stream {
			b = binary.AppendUvarint(b, uint64(r.First-s.runs[i-1].Last-1))
		} else {
			b = binary.BigEndian.AppendUint64(append(b, 0), uint64(r.Stream))
			b = binary.AppendUvarint(b, uint64(r.First))
		}
		b = binary.AppendUvarint(b, uint64(r.Last-r.First))
	}
	return b
}

// Append appends e's encoding to b.
func (e Extent) Append(b []byte) []byte {
	for _, s := range e.spans {
		b = s.IDs.Append(binary.AppendUvarint(s.Keys.Append(b), uint64(len(s.IDs.runs))))
	}
	return b
}

// Append appends t's encoding to b.
func (t Times) Append(b []byte) []byte {
	for _, st := range t.streams {
		b = binary.BigEndian.AppendUint64(b, uint64(st.stream))
		b = binary.AppendUvarint(b, uint64(len(st.slots)))
		var previous int64
		for _, s := range st.slots {
			if step, first, more := uint64(s.index-previous), uint64(s.first), uint64(s.last-s.first); step|first|more < 0x80 {
				b = append(b, byte(step), byte(first), byte(more))
			} else {
				b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, step), first), more)
			}
			previous = s.index
		}
	}
	return b
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (k Key) MarshalBinary() ([]byte, error) { return appendKey(nil, k), nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (r Range) MarshalBinary() ([]byte, error) { return r.Append(make([]byte, 0, 2*keyBytes)), nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (rs Ranges) MarshalBinary() ([]byte, error) {
	return rs.Append(make([]byte, 0, 2*keyBytes*len(rs))), nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s IDs) MarshalBinary() ([]byte, error) { return s.Append(nil), nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (e Extent) MarshalBinary() ([]byte, error) {
	return e.Append(make([]byte, 0, e.usualBytes())), nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (t Times) MarshalBinary() ([]byte, error) { return t.Append(make([]byte, 0, t.usualBytes())), nil }

// usualBytes is room for the encoding, unless its numbers are large.
func (e Extent) usualBytes() (n int) {
	for _, s := range e.spans {
		n += 2*keyBytes + 2 + 13*len(s.IDs.runs)
	}
	return n
}

func (t Times) usualBytes() (n int) {
	for _, st := range t.streams {
		n += 12 + 4*len(st.slots)
	}
	return n
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (k Known) MarshalBinary() ([]byte, error) {
	e := k.Extent.Append(make([]byte, 0, k.Extent.usualBytes()))
	b := make([]byte, 0, binary.MaxVarintLen32+len(e)+k.Times.usualBytes())
	return k.Times.Append(append(binary.AppendUvarint(b, uint64(len(e))), e...)), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *Key) UnmarshalBinary(b []byte) error { return decode(b, k, (*decoder).key) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Range) UnmarshalBinary(b []byte) error { return decode(b, r, (*decoder).keyRange) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (rs *Ranges) UnmarshalBinary(b []byte) error { return decode(b, rs, (*decoder).ranges) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *IDs) UnmarshalBinary(b []byte) error {
	return decode(b, s, func(d *decoder) IDs { return d.ids(math.MaxUint64) })
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (e *Extent) UnmarshalBinary(b []byte) error { return decode(b, e, (*decoder).extent) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Times) UnmarshalBinary(b []byte) error { return decode(b, t, (*decoder).times) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *Known) UnmarshalBinary(b []byte) error {
	return decode(b, k, func(d *decoder) Known {
		size := d.uvarint()
		if !d.check(size <= uint64(len(d.rest)), "cut short") {
			return Known{}
		}
		var e Extent
		d.err = e.UnmarshalBinary(d.rest[:size])
		d.rest = d.rest[size:]
		return Known{e, d.times()}
	})
}

// decode sets *into to what read makes of all of b, or leaves it alone and fails.
func decode[T any](b []byte, into *T, read func(*decoder) T) error {
	d := decoder{rest: b}
	value := read(&d)
	if d.check(len(d.rest) == 0, "trailing bytes") {
		*into = value
	}
	return d.err
}

// decoder remembers its first error, after which it returns zeros and has no more.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) more() bool { return d.err == nil && len(d.rest) > 0 }

func (d *decoder) check(ok bool, problem string) bool {
	if !ok {
		d.fail(problem)
	}
	return d.err == nil
}

func (d *decoder) fail(problem string) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, problem)
	}
}

func (d *decoder) uint64() uint64 {
	if !d.check(len(d.rest) >= 8, "cut short") {
		return 0
	}
	v := binary.BigEndian.Uint64(d.rest)
	d.rest = d.rest[8:]
	return v
}

func (d *decoder) uvarint() uint64 {
	if rest := d.rest; d.more() && rest[0] < 0x80 {
		d.rest = rest[1:]
		return uint64(rest[0])
	}
	v, n := binary.Uvarint(d.rest)
	if !d.check(n == 1 || n > 1 && d.rest[n-1] != 0, "bad varint") {
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// seq returns base+delta, which must be a Seq.
func (d *decoder) seq(base uint32, delta uint64) uint32 {
	d.check(delta <= uint64(math.MaxUint32-base), "seq overflows")
	return base + uint32(delta)
}

func (d *decoder) key() Key { return Key{d.uint64(), d.uint64()} }

func (d *decoder) keyRange() Range {
	r := Range{d.key(), d.key()}
	d.check(!r.Last.Less(r.First), "range ends before it starts")
	return r
}

func (d *decoder) ranges() Ranges {
	var out Ranges
	for d.more() {
		r := d.keyRange()
		if n := len(out); n > 0 {
			d.check(out[n-1].Last.Less(r.First) && !out[n-1].touches(r), "ranges out of order or touching")
		}
		out = append(out, r)
	}
	return out
}

// ids reads runs until it has limit of them or the bytes end.
func (d *decoder) ids(limit uint64) IDs {
	const usualRunBytes = 11
	runs := slices.Grow([]Run(nil), int(min(limit, uint64(len(d.rest)/usualRunBytes))))
	for d.more() && uint64(len(runs)) < limit {
		var r Run
		n := len(runs)
		if gap := d.uvarint(); gap == 0 {
			r.Stream, r.First = StreamID(d.uint64()), d.seq(0, d.uvarint())
			d.check(n == 0 || runs[n-1].Stream < r.Stream, "streams out of order")
		} else if d.check(n > 0, "run without a stream") {
			r.Stream, r.First = runs[n-1].Stream, d.seq(d.seq(runs[n-1].Last, gap), 1)
		}
		r.Last = d.seq(r.First, d.uvarint())
		runs = append(runs, r)
	}
	return IDs{runs}
}

func (d *decoder) extent() Extent {
	var spans []Span
	for d.more() {
		keys, runs := d.keyRange(), d.uvarint()
		s := Span{keys, d.ids(runs)}
		d.check(runs > 0 && uint64(len(s.IDs.runs)) == runs, "span with too few runs")
		if n := len(spans); n > 0 {
			last := spans[n-1]
			d.check(last.Keys.Last.Less(keys.First), "spans out of order")
			d.check(!last.Keys.touches(keys) || !last.IDs.Equal(s.IDs), "spans not joined")
		}
		spans = append(spans, s)
	}
	return Extent{spans}
}

// slot reads the one that follows an index. Its three numbers are mostly a byte each.
func (d *decoder) slot(previous int64) slot {
	if b := d.rest; len(b) >= 3 && b[0]|b[1]|b[2] < 0x80 {
		d.rest = b[3:]
		return slot{previous + int64(b[0]), uint32(b[1]), uint32(b[1]) + uint32(b[2])}
	}
	s := slot{index: previous + int64(d.uvarint()), first: d.seq(0, d.uvarint())}
	s.last = d.seq(s.first, d.uvarint())
	return s
}

func (d *decoder) times() Times {
	var streams []streamTimes
	for d.more() {
		st := streamTimes{stream: StreamID(d.uint64())}
		count := d.uvarint()
		d.check(count > 0 && count <= uint64(len(d.rest)), "bad slot count")
		d.check(len(streams) == 0 || streams[len(streams)-1].stream < st.stream, "streams out of order")
		st.slots = make([]slot, 0, min(count, dayMillis/SlotMillis))
		var previous int64
		for i := uint64(0); i < count && d.err == nil; i++ {
			s := d.slot(previous)
			d.check(i == 0 || previous < s.index, "slots out of order")
			st.slots, previous = append(st.slots, s), s.index
		}
		streams = append(streams, st)
	}
	return Times{streams}
}
