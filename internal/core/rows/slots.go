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
// Once readers can see the table, they load its slots, and the one writer stores them, atomically.
type slots []uint64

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
		if slot := atomic.LoadUint64(&s[position]); slot == 0 || uint32(slot>>32) == hash {
			return location(slot), s.next(position)
		}
	}
}

// vacancy returns the empty slot in which a hash belongs.
func (s slots) vacancy(hash uint32) *uint64 {
	position := s.home(hash)
	for s[position] != 0 {
		position = s.next(position)
	}
	return &s[position]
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
	// Shards fill alike, so each is rebuilt early once, at a size of its own. Otherwise all would always grow in the same moment.
	const firstStaggered = 2 * tableShards
	if 4*(s.count+1) > 3*len(s.slots()) || s.count == firstStaggered+int(hash%tableShards) {
		s.rebuild(nil)
	}
	atomic.StoreUint64(s.slots().vacancy(hash), uint64(hash)<<32|uint64(at))
	s.count++
}

// rebuild leaves the shard half full, without the series of the pages whose ids are set in dropped. The caller holds mu.
func (s *shard) rebuild(dropped []bool) {
	isKept := func(slot uint64) bool {
		id := location(slot).page()
		return slot != 0 && (id >= len(dropped) || !dropped[id])
	}
	old := s.slots()
	for i := 0; dropped != nil && i < len(old); i++ {
		if old[i] != 0 && !isKept(old[i]) {
			s.count--
		}
	}
	rebuilt := make(slots, max(2*s.count, minSlots))
	clear(rebuilt) // a fresh page that is read before it is written faults twice
	for _, slot := range old {
		if isKept(slot) {
			*rebuilt.vacancy(uint32(slot >> 32)) = slot
		}
	}
	s.current.Store(&rebuilt)
}
