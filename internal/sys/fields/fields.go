// Package fields reads varints, words and sized runs from untrusted bytes, and writes the protobuf fields that generated code drops.
package fields

import (
	"encoding/binary"
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// Cursor reads one field after another. The first bad field sets Failed and
// empties Rest, and every later field reads as zero, so callers check only once.
type Cursor struct {
	Rest   []byte
	Failed bool
}

// Fail marks the bytes as malformed.
func (c *Cursor) Fail() { c.Rest, c.Failed = nil, true }

// Done reports whether every field was good and no byte is left.
func (c *Cursor) Done() bool { return !c.Failed && len(c.Rest) == 0 }

// Take reads n bytes, which it does not copy.
func (c *Cursor) Take(n int) []byte {
	if n > len(c.Rest) {
		c.Fail()
		return nil
	}
	b := c.Rest[:n]
	c.Rest = c.Rest[n:]
	return b
}

// Byte reads one byte.
func (c *Cursor) Byte() byte {
	if len(c.Rest) == 0 {
		c.Fail()
		return 0
	}
	b := c.Rest[0]
	c.Rest = c.Rest[1:]
	return b
}

// Uint64 reads a little-endian word.
func (c *Cursor) Uint64() uint64 {
	if b := c.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Uvarint reads what binary.AppendUvarint writes.
func (c *Cursor) Uvarint() uint64 {
	v, n := binary.Uvarint(c.Rest)
	if n <= 0 {
		c.Fail()
		return 0
	}
	c.Rest = c.Rest[n:]
	return v
}

// Varint reads what binary.AppendVarint writes.
func (c *Cursor) Varint() int64 {
	v := c.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads a uvarint that must not exceed limit.
func (c *Cursor) Count(limit int) int {
	v := c.Uvarint()
	if limit < 0 || v > uint64(limit) {
		c.Fail()
		return 0
	}
	return int(v)
}

// Items reads a number of things that each take at least one of the bytes, which makes it safe to allocate for.
func (c *Cursor) Items() int { return c.Count(len(c.Rest)) }

// Sized reads bytes that follow their length, and does not copy them.
func (c *Cursor) Sized() []byte { return c.Take(c.Items()) }

// AppendCount appends a field for Count or Items.
func AppendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

// AppendSized appends a field for Sized.
func AppendSized[T string | []byte](dst []byte, b T) []byte {
	return append(AppendCount(dst, len(b)), b...)
}

// View returns b as a string without copying. The string must not outlive the contents of b.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// AppendMinusZero encodes a protobuf field if its value is -0, which generated code leaves out as it does 0.
func AppendMinusZero(out []byte, field protowire.Number, value float64) []byte {
	if value != 0 || !math.Signbit(value) {
		return out
	}
	return protowire.AppendFixed64(protowire.AppendTag(out, field, protowire.Fixed64Type), math.Float64bits(value))
}

// HistogramSigns encodes those fields of a remote write's histogram that are -0. Both versions number them alike.
func HistogramSigns(sum, zeroThreshold float64) []byte {
	const sumField, zeroThresholdField = 3, 5
	return AppendMinusZero(AppendMinusZero(nil, sumField, sum), zeroThresholdField, zeroThreshold)
}
