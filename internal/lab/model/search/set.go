package search

import (
	"fmt"
	"math/bits"
	"strings"
)

// None stands for no node, and no epoch.
const None = -1

// Set is a set of numbers from 0 to 7, which are usually nodes.
type Set uint8

// Of returns the set of the items.
func Of(items ...int8) (s Set) {
	for _, i := range items {
		s |= 1 << i
	}
	return s
}

// Has reports whether i is in the set.
func (s Set) Has(i int8) bool { return s&(1<<i) != 0 }

// Size counts the items.
func (s Set) Size() int8 { return int8(bits.OnesCount8(uint8(s))) }

// First returns the least item of a set that is not empty.
func (s Set) First() int8 { return int8(bits.TrailingZeros8(uint8(s))) }

// Put adds i or removes it.
func (s *Set) Put(i int8, in bool) {
	*s &^= Of(i)
	if in {
		*s |= Of(i)
	}
}

// All yields the items in order.
func (s Set) All(yield func(int8) bool) {
	for s != 0 && yield(s.First()) {
		s &= s - 1
	}
}

func (s Set) String() string {
	var items []string
	for i := range s.All {
		items = append(items, fmt.Sprint(i))
	}
	return "{" + strings.Join(items, ",") + "}"
}
