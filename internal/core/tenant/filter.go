package tenant

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// filterSeed makes a filter's hash independent of the one in keys, so that it tells apart tenants that share their keys.
const filterSeed = 1

// Filter is a set of tenants in two bytes each: a hash of each name, little-endian. It may seem to
// have a tenant that it lacks, but never the reverse. An empty Filter says nothing, and may have anyone.
type Filter []byte

// FilterOf returns a Filter that has the named tenants.
func FilterOf(names []string) (f Filter) {
	for _, name := range names {
		f = append(f, fingerprint(name)...)
	}
	return f
}

// Lacks reports whether the tenant is certainly not in the set.
func (f Filter) Lacks(name string) bool {
	want := fingerprint(name)
	for have := range slices.Chunk(f, len(want)) {
		if slices.Equal(have, want) {
			return false
		}
	}
	return len(f) > 0
}

func fingerprint(name string) Filter {
	return binary.LittleEndian.AppendUint16(nil, uint16(xxh3.HashStringSeed(name, filterSeed)))
}
