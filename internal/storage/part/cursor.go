package part

import (
	"encoding/binary"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// cursor reads the structures of a part. Each has its method beside its encoder.
type cursor struct{ fields.Cursor }

func cursorAt(b []byte) cursor { return cursor{fields.Cursor{Rest: b}} }

func (c *cursor) key() extent.Key { return extent.Key{Hi: c.Uint64(), Lo: c.Uint64()} }

func appendKey(dst []byte, k extent.Key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, k.Hi), k.Lo)
}
