package head

import (
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	minSlots = 16
	// A table that would have more than maxSlots is split in two instead. One table for millions
	// of series would hold up the head's readers for tens of milliseconds whenever it grew.
	maxSlots = 8192
	// maxSplits bounds the directory, however the hashes fall. Tables then go on growing.
	maxSplits = 16
)

// slotIndex finds columns by the hash of their key. The zero value is empty.
type slotIndex struct {
	// tables is indexed by the top splits bits of a hash. Neighbours share a table that has been split less often.
	tables []*slotTable
	splits uint8
}

// slotTable is a hash table with linear probing, a power of two long and at most three quarters full.
type slotTable struct {
	slots  []slot
	count  int
	splits uint8
}

type slot struct {
	hash uint32
	next columnID // the column's id plus one; 0 in an empty slot
}

func newSlots(n int) []slot {
	slots := make([]slot, n)
	clear(slots) // a fresh page that is read before it is written faults twice
	return slots
}

// hashOf folds the hashes of the labels and the tenant that the key holds.
func hashOf(key extent.Key) uint32 {
	return uint32(key.Lo ^ bits.RotateLeft64(key.Hi, 32))
}

// of returns the slots among which a hash is looked for.
func (x *slotIndex) of(hash uint32) []slot {
	if len(x.tables) == 0 {
		return nil
	}
	return x.tables[hash>>(32-x.splits)].slots
}

func (x *slotIndex) prefetch(hash uint32) {
	if slots := x.of(hash); slots != nil {
		prefetch.Value(&slots[hash&uint32(len(slots)-1)])
	}
}

func (x *slotIndex) add(s slot) {
	if len(x.tables) == 0 {
		x.tables = []*slotTable{{slots: make([]slot, minSlots)}}
	}
	t := x.place(s)
	if 4*t.count <= 3*len(t.slots) {
		return
	}
	old := t.slots
	if len(old) < maxSlots || t.splits == maxSplits {
		t.slots, t.count = newSlots(2*len(old)), 0
	} else {
		x.split(t, s.hash)
	}
	for _, s := range old {
		if s.next != 0 {
			x.place(s)
		}
	}
}

// split puts two empty tables in the place of the one that has a hash.
func (x *slotIndex) split(t *slotTable, hash uint32) {
	if t.splits == x.splits {
		doubled := make([]*slotTable, 0, 2*len(x.tables))
		for _, other := range x.tables {
			doubled = append(doubled, other, other)
		}
		x.tables, x.splits = doubled, x.splits+1
	}
	*t = slotTable{slots: newSlots(maxSlots), splits: t.splits + 1}
	upper, places := &slotTable{slots: newSlots(maxSlots), splits: t.splits}, uint32(1)<<(x.splits-t.splits)
	for i := range places {
		x.tables[(hash>>(32-t.splits)|1)*places+i] = upper
	}
}

func (x *slotIndex) place(s slot) *slotTable {
	t := x.tables[s.hash>>(32-x.splits)]
	for i := s.hash; ; i++ {
		if free := &t.slots[i&uint32(len(t.slots)-1)]; free.next == 0 {
			*free, t.count = s, t.count+1
			return t
		}
	}
}
