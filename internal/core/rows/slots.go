package rows

import (
	"sync"
	"sync/atomic"
)

const (
	// tableShards is how many pieces a table's index has. Each grows by itself, which at
	// ten million series takes a third of a millisecond and holds up only new series of that piece.
	tableShards = 256
	minSlots    = 8
	// slotBytes is what a series takes in an index that is half full.
	slotBytes = 16
)

// location is a page's id times pageRefs, plus an index in that page. No page has id 0.
type location uint32

func (l location) page() int  { return int(l / pageRefs) }
func (l location) index() int { return int(l % pageRefs) }

// slots is a hash table with linear probing, at most three quarters full. A slot is 0, or hash<<32 | location.
type slots []atomic.Uint64

// home returns where the search for a hash begins. Its low bits have chosen the shard, so this goes by the high ones.
func (s slots) home(hash uint32) int { return int(uint64(hash) * uint64(len(s)) >> 32) }

func (s slots) next(position int) int {
	if position+1 == len(s) {
		return 0
	}
	return position + 1
}

// candidate returns the next location with this hash from a position on, or 0, and the position at which to go on.
func (s slots) candidate(hash uint32, position int) (location, int) {
	for ; ; position = s.next(position) {
		if slot := s[position].Load(); slot == 0 || uint32(slot>>32) == hash {
			return location(slot), s.next(position)
		}
	}
}

func (s slots) place(slot uint64) {
	position := s.home(uint32(slot >> 32))
	for s[position].Load() != 0 {
		position = s.next(position)
	}
	s[position].Store(slot)
}

// shard is one piece of a table's index. Readers take no lock.
type shard struct {
	current atomic.Pointer[slots] // nil at first
	mu      sync.Mutex
	count   int
}

var noSlots = make(slots, 1)

func (s *shard) slots() slots {
	if current := s.current.Load(); current != nil {
		return *current
	}
	return noSlots
}

// insert adds a series that is absent. The caller holds mu.
func (s *shard) insert(hash uint32, at location) {
	if 4*(s.count+1) > 3*len(s.slots()) {
		s.rebuild(nil)
	}
	s.slots().place(uint64(hash)<<32 | uint64(at))
	s.count++
}

// rebuild leaves the shard half full, without the series of the pages whose ids are set in dropped. The caller holds mu.
func (s *shard) rebuild(dropped []bool) {
	old := s.slots()
	kept := make([]uint64, 0, s.count)
	for i := range old {
		slot := old[i].Load()
		if id := location(slot).page(); slot != 0 && (id >= len(dropped) || !dropped[id]) {
			kept = append(kept, slot)
		}
	}
	rebuilt := make(slots, max(2*len(kept), minSlots))
	for _, slot := range kept {
		rebuilt.place(slot)
	}
	s.count = len(kept)
	s.current.Store(&rebuilt)
}
