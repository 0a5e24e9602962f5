package search

import "hash/maphash"

// numbering gives each distinct state the next number. It is a hash table of numbers
// alone, because a map would hold a second copy of each of some million states.
type numbering[S comparable] struct {
	all  []S
	seed maphash.Seed
	// slots has a power of two of them, of which at most half are used.
	slots []slot
}

// slot is empty if ordinal, which is a state's number plus one, is zero.
type slot struct {
	hash    uint32
	ordinal int32
}

func newNumbering[S comparable]() numbering[S] {
	return numbering[S]{seed: maphash.MakeSeed(), slots: make([]slot, 4)}
}

func (n *numbering[S]) number(s S) (at int32, isNew bool) {
	hash := uint32(maphash.Comparable(n.seed, s))
	mask := uint32(len(n.slots) - 1)
	i := hash & mask
	for ; n.slots[i].ordinal != 0; i = (i + 1) & mask {
		if found := n.slots[i]; found.hash == hash && n.all[found.ordinal-1] == s {
			return found.ordinal - 1, false
		}
	}
	n.all = append(n.all, s)
	n.slots[i] = slot{hash, int32(len(n.all))}
	if 2*len(n.all) > len(n.slots) {
		n.grow()
	}
	return int32(len(n.all) - 1), true
}

func (n *numbering[S]) grow() {
	old := n.slots
	n.slots = make([]slot, 2*len(old))
	mask := uint32(len(n.slots) - 1)
	for _, moved := range old {
		if moved.ordinal == 0 {
			continue
		}
		i := moved.hash & mask
		for n.slots[i].ordinal != 0 {
			i = (i + 1) & mask
		}
		n.slots[i] = moved
	}
}
