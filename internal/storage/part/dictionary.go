package part

import (
	"hash/maphash"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const minCellSlots = 64

// cellSeed decides only where a cell is looked for, and so nothing that is written.
var cellSeed = maphash.MakeSeed()

// columnEncoder builds one column of a table. It copies the cells, so that looking
// one up stays within the processor's cache and the collector has nothing to follow.
type columnEncoder struct {
	plain []byte // the distinct cells, as they are stored
	cells []span // in plain
	// slots is a hash table with linear probing, a power of two long and at most half full.
	slots []cellSlot
	refs  []int64
}

type cellSlot struct {
	hash uint32
	next uint32 // the cell's index plus one; 0 in an empty slot
}

// add appends one series' cell, and returns the bytes that the dictionary grew by.
func (c *columnEncoder) add(cell string) (grown int) {
	if len(c.cells) == 1 && c.is(0, cell) { // many columns have one value
		c.refs = append(c.refs, 0)
		return 0
	}
	if 2*len(c.cells) >= len(c.slots) {
		c.grow()
	}
	hash := uint32(maphash.String(cellSeed, cell))
	slot := c.slot(hash)
	for i := hash + 1; slot.next != 0 && (slot.hash != hash || !c.is(slot.next-1, cell)); i++ {
		slot = c.slot(i)
	}
	if slot.next == 0 {
		c.plain, grown = fields.AppendSized(c.plain, cell), len(cell)
		c.cells = append(c.cells, span{uint32(len(c.plain) - len(cell)), uint32(len(c.plain))})
		*slot = cellSlot{hash, uint32(len(c.cells))}
	}
	c.refs = append(c.refs, int64(slot.next-1))
	return grown
}

func (c *columnEncoder) is(index uint32, cell string) bool {
	return string(c.plain[c.cells[index].from:c.cells[index].to]) == cell
}

func (c *columnEncoder) slot(i uint32) *cellSlot { return &c.slots[i&uint32(len(c.slots)-1)] }

func (c *columnEncoder) grow() {
	old := c.slots
	c.slots = make([]cellSlot, max(2*len(old), minCellSlots))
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
	c.plain, c.cells, c.refs = c.plain[:0], c.cells[:0], c.refs[:0]
}
