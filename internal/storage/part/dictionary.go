package part

import (
	"hash/maphash"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const minEntrySlots = 64

// entrySeed decides only where an entry is looked for, and so nothing that is written.
var entrySeed = maphash.MakeSeed()

// columnEncoder builds one column of a table. It copies the entries, so that looking
// one up stays within the processor's cache and the collector has nothing to follow.
type columnEncoder struct {
	plain   []byte // the distinct entries, as they are stored
	entries []span // in plain
	// slots is a hash table with linear probing, a power of two long and at most half full.
	slots []entrySlot
	refs  []int64
}

type entrySlot struct {
	hash uint32
	next uint32 // the entry's index plus one; 0 in an empty slot
}

// add appends one series' entry, and returns the bytes that the dictionary grew by.
func (c *columnEncoder) add(entry string) (grown int) {
	if len(c.entries) == 1 && c.is(0, entry) { // many columns have one value
		c.refs = append(c.refs, 0)
		return 0
	}
	if 2*len(c.entries) >= len(c.slots) {
		c.grow()
	}
	hash := uint32(maphash.String(entrySeed, entry))
	slot := c.slot(hash)
	for i := hash + 1; slot.next != 0 && (slot.hash != hash || !c.is(slot.next-1, entry)); i++ {
		slot = c.slot(i)
	}
	if slot.next == 0 {
		c.plain, grown = fields.AppendSized(c.plain, entry), len(entry)
		c.entries = append(c.entries, span{uint32(len(c.plain) - len(entry)), uint32(len(c.plain))})
		*slot = entrySlot{hash, uint32(len(c.entries))}
	}
	c.refs = append(c.refs, int64(slot.next-1))
	return grown
}

func (c *columnEncoder) is(index uint32, entry string) bool {
	return string(c.plain[c.entries[index].from:c.entries[index].to]) == entry
}

func (c *columnEncoder) slot(i uint32) *entrySlot { return &c.slots[i&uint32(len(c.slots)-1)] }

func (c *columnEncoder) grow() {
	old := c.slots
	c.slots = make([]entrySlot, max(2*len(old), minEntrySlots))
	for _, slot := range old {
		if slot.next == 0 {
			continue
		}
		i := slot.hash
		for c.slot(i).next != 0 {
			i++
		}
		*c.slot(i) = slot
	}
}

// reset empties the column and keeps its memory.
func (c *columnEncoder) reset() {
	clear(c.slots)
	c.plain, c.entries, c.refs = c.plain[:0], c.entries[:0], c.refs[:0]
}
