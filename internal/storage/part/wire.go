package part

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// blockWireBytes is the size of a Block in a message: its fields in order, as little-endian words.
const blockWireBytes = 88

// Blocks is a list that travels between nodes. It is packed, because an offer
// lists thousands of blocks, and a heal cannot start until they are decoded.
type Blocks []Block

// MarshalBinary implements encoding.BinaryMarshaler.
func (list Blocks) MarshalBinary() ([]byte, error) {
	return list.Append(make([]byte, 0, len(list)*blockWireBytes)), nil
}

// Append appends the list's encoding to data.
func (list Blocks) Append(data []byte) []byte {
	for _, b := range list {
		for _, word := range [...]uint64{
			b.Keys.First.Hi, b.Keys.First.Lo, b.Keys.Last.Hi, b.Keys.Last.Lo, uint64(b.Offset), uint64(b.Size), b.Checksum,
			uint64(b.MinTime), uint64(b.MaxTime), uint64(b.Rows), uint64(b.Series),
		} {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
	}
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (list *Blocks) UnmarshalBinary(data []byte) error {
	if len(data)%blockWireBytes != 0 {
		return fmt.Errorf("%d bytes are not a whole number of blocks", len(data))
	}
	c := cursorAt(data)
	number := func() int64 { return int64(c.Uint64()) }
	*list = make(Blocks, len(data)/blockWireBytes)
	for i := range *list {
		(*list)[i] = Block{extent.Range{First: c.key(), Last: c.key()}, number(), number(), c.Uint64(), number(), number(), number(), number()}
	}
	return nil
}
