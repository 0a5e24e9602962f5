package rows

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// ErrMalformed reports bytes that are not an encoded batch or extra.
var ErrMalformed = errors.New("malformed rows")

// cursor reads the shared kinds of field, and those that only rows have.
type cursor struct{ fields.Cursor }

func newCursor(buf []byte) *cursor { return &cursor{fields.Cursor{Rest: buf}} }

// uvarint is binary.Uvarint, but takes no branch on the length of a number that has up to four bytes.
func uvarint(buf []byte) (v uint64, n int) {
	if len(buf) >= 4 {
		word := binary.LittleEndian.Uint32(buf)
		if ends := ^word & 0x80808080; ends != 0 {
			word &= ends ^ (ends - 1)
			return uint64(word&0x7f | word>>1&0x3f80 | word>>2&0x1fc000 | word>>3&0xfe00000), bits.TrailingZeros32(ends)/8 + 1
		}
	}
	return binary.Uvarint(buf)
}

// edit reads what appendEdit wrote. A definition has little else, so it moves the cursor only once.
func (c *cursor) edit() (prefix, suffix uint64, middle []byte) {
	var numbers [3]uint64
	rest := c.Rest
	for i := range numbers {
		var n int
		if len(rest) > 0 && rest[0] < 0x80 {
			numbers[i], n = uint64(rest[0]), 1
		} else if numbers[i], n = binary.Uvarint(rest); n <= 0 {
			c.Fail()
			return 0, 0, nil
		}
		rest = rest[n:]
	}
	if numbers[2] > uint64(len(rest)) {
		c.Fail()
		return 0, 0, nil
	}
	c.Rest = rest[numbers[2]:]
	return numbers[0], numbers[1], rest[:numbers[2]]
}
