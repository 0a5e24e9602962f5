package rows

import "unsafe"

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
