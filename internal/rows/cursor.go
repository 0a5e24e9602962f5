package rows

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that are not an encoded batch or extra.
var ErrMalformed = errors.New("malformed rows")

// cursor reads fields from a buffer. After a read that fails, failed is set
// and every read returns zero, so callers check once at the end.
type cursor struct {
	buf    []byte
	failed bool
}

func (c *cursor) fail() { c.buf, c.failed = nil, true }

func (c *cursor) uvarint() uint64 {
	v, n := binary.Uvarint(c.buf)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

func (c *cursor) varint() int64 {
	v := c.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// count reads a number of items that each take at least one of the bytes
// left, which makes it safe to allocate for.
func (c *cursor) count() int {
	n := c.uvarint()
	if n > uint64(len(c.buf)) {
		c.fail()
		return 0
	}
	return int(n)
}

// bytes reads a length and that many bytes, which it does not copy.
func (c *cursor) bytes() []byte {
	n := c.count()
	field := c.buf[:n]
	c.buf = c.buf[n:]
	return field
}

func (c *cursor) byte() byte {
	if len(c.buf) == 0 {
		c.fail()
		return 0
	}
	b := c.buf[0]
	c.buf = c.buf[1:]
	return b
}

// highBytes reads the n most significant bytes of a word whose others are 0.
func (c *cursor) highBytes(n int) uint64 {
	if n > 8 || n > len(c.buf) {
		c.fail()
		return 0
	}
	word := c.buf
	if len(word) < 8 {
		var padded [8]byte
		copy(padded[:], word)
		word = padded[:]
	}
	c.buf = c.buf[n:]
	return binary.BigEndian.Uint64(word) &^ (^uint64(0) >> (8 * n))
}
