package control

import "encoding/binary"

// checksums follows the checksum of each entry but the head. Their XOR is the digest that the head stores, which
// shows an entry that has vanished, or gone back to an earlier value whose own checksum is good.
type checksums struct {
	of     map[string]uint64
	digest uint64
}

// checksumsOf takes entries that decodeEntry has accepted.
func checksumsOf(entries []Entry) *checksums {
	c := &checksums{of: map[string]uint64{}}
	c.apply(entries)
	return c
}

func (c *checksums) apply(entries []Entry) {
	for _, e := range entries {
		c.digest ^= c.of[e.Key]
		delete(c.of, e.Key)
		if e.Key != headKey && e.Value != nil {
			c.of[e.Key] = binary.LittleEndian.Uint64(e.Value[len(e.Value)-checksumBytes:])
			c.digest ^= c.of[e.Key]
		}
	}
}
