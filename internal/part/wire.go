package part

import (
	"encoding/binary"
	"fmt"
)

// blockWireBytes is the size of a Block in a message: its fields in order, as little-endian words.
const blockWireBytes = 88

// Blocks is a list that travels between nodes. It is packed, because an offer
// lists thousands of blocks, and a heal cannot start until they are decoded.
type Blocks []Block

// MarshalBinary implements encoding.BinaryMarshaler.
func (b Blocks) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, []Block(b))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *Blocks) UnmarshalBinary(data []byte) error {
	if len(data)%blockWireBytes != 0 {
		return fmt.Errorf("%d bytes are not a whole number of blocks", len(data))
	}
	*b = make(Blocks, len(data)/blockWireBytes)
	_, err := binary.Decode(data, binary.LittleEndian, []Block(*b))
	return err
}
