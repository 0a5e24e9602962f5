package rows

// sightingBits is how many bits a sightings has for each hash that it remembers.
// Up to one new hash in that many passes for one that was seen.
const sightingBits = 32

// sightings remembers roughly which hashes came lately, in four bytes for each.
type sightings struct {
	capacity, count int
	words           []uint64 // nil until the first hash
}

// repeats notes a hash, and reports whether it came before.
func (s *sightings) repeats(hash uint32) bool {
	if s.words == nil {
		s.words = make([]uint64, s.capacity*sightingBits/64+1)
	}
	word, bit := &s.words[uint64(hash)*uint64(len(s.words))>>32], uint64(1)<<(hash%64)
	if *word&bit != 0 {
		return true
	}
	if s.count++; s.count > s.capacity {
		clear(s.words)
		s.count = 1
	}
	*word |= bit
	return false
}
