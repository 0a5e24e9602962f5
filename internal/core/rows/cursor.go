package rows

import (
	"errors"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// ErrMalformed reports bytes that are not an encoded batch or extra.
var ErrMalformed = errors.New("malformed rows")

// cursor reads the shared kinds of field, and those that only rows have.
type cursor struct{ fields.Cursor }

func newCursor(buf []byte) *cursor { return &cursor{fields.Cursor{Rest: buf}} }
