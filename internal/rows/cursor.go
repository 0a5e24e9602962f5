package rows

import (
	"encoding/binary"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/fields"
)

// ErrMalformed reports bytes that are not an encoded batch or extra.
var ErrMalformed = errors.New("malformed rows")

// cursor reads the shared kinds of field, and those that only rows have.
type cursor struct{ fields.Cursor }

func newCursor(buf []byte) *cursor { return &cursor{fields.Cursor{Rest: buf}} }

// highBytes reads the n most significant bytes of a word whose others are 0.
func (c *cursor) highBytes(n int) uint64 {
	if n > 8 || n > len(c.Rest) {
		c.Fail()
		return 0
	}
	word := c.Rest
	if len(word) < 8 {
		var padded [8]byte
		copy(padded[:], word)
		word = padded[:]
	}
	c.Rest = c.Rest[n:]
	return binary.BigEndian.Uint64(word) &^ (^uint64(0) >> (8 * n))
}
