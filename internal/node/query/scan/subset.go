package scan

import (
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// SubsetHashes is the number of hashes that subsets divide.
const SubsetHashes = 4096

// Subset is the series whose hashes lie from First up to, but not including, End. Unlike a range of keys,
// it keeps together twins, and series that differ only in their name, type or unit.
type Subset struct {
	First        int    `cbor:"1,keyasint"`
	End          int    `cbor:"2,keyasint"`
	ReplicaLabel string `cbor:"3,keyasint,omitempty"`
}

func (s *Subset) has(labels string) bool {
	if s == nil {
		return true
	}
	var sum uint64
	for name, value, rest, ok := rows.CutLabel(labels); ok; name, value, rest, ok = rows.CutLabel(rest) {
		if name != s.ReplicaLabel && !schema.IsMetadataLabel(name) {
			sum = xxh3.HashStringSeed(value, sum)
		}
	}
	hash := int(sum % SubsetHashes)
	return s.First <= hash && hash < s.End
}
