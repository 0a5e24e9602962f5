package rows

import (
	"iter"
	"math/bits"
	"unsafe"
)

// blockRefs is how many consecutive refs share one entry of a refSet.
const blockRefs = 512

// refSet is a sparse bit set. A table numbers the series of one request
// consecutively, so one block serves many rows. The zero value is empty.
type refSet struct {
	blocks map[uint64]*refBlock // by ref / blockRefs
	// last is the block that was used last, and lastIndex its key.
	last      *refBlock
	lastIndex uint64
}

type refBlock [blockRefs / 64]uint64

// add reports whether ref is new to the set.
func (s *refSet) add(ref uint64) bool {
	if s.last == nil || s.lastIndex != ref/blockRefs {
		s.last, s.lastIndex = s.block(ref/blockRefs), ref/blockRefs
	}
	word, bit := &s.last[ref%blockRefs/64], uint64(1)<<(ref%64)
	had := *word&bit != 0
	*word |= bit
	return !had
}

// view returns a copy for one reader, which has a last block of its own.
func (s *refSet) view() *refSet { return &refSet{blocks: s.blocks} }

func (s *refSet) has(ref uint64) bool {
	block := s.blocks[ref/blockRefs]
	return block != nil && block[ref%blockRefs/64]>>(ref%64)&1 != 0
}

// missing yields those of count refs, from first on, that are not in the set.
func (s *refSet) missing(first uint64, count int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for ref, end := first, first+uint64(count); ref < end; {
			n := min(64-ref%64, end-ref)
			absent := uint64(1)<<n - 1
			if s.last == nil || s.lastIndex != ref/blockRefs {
				s.last, s.lastIndex = s.blocks[ref/blockRefs], ref/blockRefs
			}
			if s.last != nil {
				absent &^= s.last[ref%blockRefs/64] >> (ref % 64)
			}
			for ; absent != 0; absent &= absent - 1 {
				if !yield(ref + uint64(bits.TrailingZeros64(absent))) {
					return
				}
			}
			ref += n
		}
	}
}

// addAll adds every ref of other.
func (s *refSet) addAll(other refSet) {
	for index, words := range other.blocks {
		block := s.block(index)
		for i, word := range words {
			block[i] |= word
		}
	}
}

// block returns the block with this index, which it adds if need be.
func (s *refSet) block(index uint64) *refBlock {
	b := s.blocks[index]
	if b == nil {
		if s.blocks == nil {
			s.blocks = map[uint64]*refBlock{}
		}
		b = new(refBlock)
		s.blocks[index] = b
	}
	return b
}

// HandleSet remembers handles of one [SeriesTable] by their refs, in a few bits each, and keeps none of them alive.
// It never has a handle that no table numbered, nor another handle of the same series. The zero value is empty.
//
// Any number may read it once nobody adds to it.
type HandleSet struct {
	refs        refSet
	least, most uint64
}

// Add adds some handles.
func (s *HandleSet) Add(series []*Handle) {
	for _, h := range series {
		if ref := h.Ref(); ref != 0 {
			if s.refs.add(ref); s.least == 0 || ref < s.least {
				s.least = ref
			}
			s.most = max(s.most, ref)
		}
	}
}

// Has reports whether the handle with this ref was added. A nil set has none.
func (s *HandleSet) Has(ref uint64) bool {
	return s != nil && s.least <= ref && ref <= s.most && s.refs.has(ref)
}

// Bytes estimates the set's memory.
func (s *HandleSet) Bytes() int64 {
	const entryBytes = 32
	return int64(len(s.refs.blocks)) * (entryBytes + int64(unsafe.Sizeof(refBlock{})))
}
