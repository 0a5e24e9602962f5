package rows

import "github.com/corvane-telemetry/stemma/internal/sys/prefetch"

// sightingBits is how many bits a sightings has for each hash that it remembers.
// Up to one new hash in that many passes for one that was seen.
const sightingBits = 32

// sightings remembers roughly which hashes came lately, in four bytes for each.
type sightings struct {
	capacity, count int
	words           []uint64 // nil until the first hash
}

func (s *sightings) word(hash uint32) *uint64 {
	if s.words == nil {
		s.words = make([]uint64, s.capacity*sightingBits/64+1)
	}
	return &s.words[uint64(hash)*uint64(len(s.words))>>32]
}

// prefetch starts to load what repeats will need.
func (s *sightings) prefetch(hash uint32) { prefetch.Value(s.word(hash)) }

// repeats notes a hash, and reports whether it came before.
func (s *sightings) repeats(hash uint32) bool {
	word, bit := s.word(hash), uint64(1)<<(hash%64)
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
