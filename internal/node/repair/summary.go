package repair

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// summary is some of one shard's cells as surveys compare them, with a digest of each. They have no time bounds.
type summary struct {
	cells   []store.Cell
	digests []uint64
}

// add appends a later day, unless nothing is known of it.
func (s *summary) add(c store.Cell) {
	if !c.Known.Extent.IsEmpty() {
		s.cells, s.digests = append(s.cells, c), append(s.digests, digestOf(c))
	}
}

// followedBy returns the days of s and then those of later.
func (s *summary) followedBy(later *summary) *summary {
	return &summary{slices.Concat(s.cells, later.cells), slices.Concat(s.digests, later.digests)}
}

// summarizeOpen returns this node's retained cells on a shard's keys, of the days that are not closed.
func (r *Repairer) summarizeOpen(keys extent.Range, from, open extent.Day) *summary {
	s := &summary{}
	for _, day := range r.store.Days(keys, max(from, open), extent.MaxDay) {
		s.add(store.Cell{Day: day.Day, Known: extent.Known{Extent: day.Known.Extent.Clip(keys)}, Held: day.Held.Clip(keys)})
	}
	return s
}

// digestOf is equal for equal coverage, whatever the shapes of the parts. It is zero for a cell with nothing known.
func digestOf(c store.Cell) uint64 {
	if c.Known.Extent.IsEmpty() {
		return 0
	}
	var buf [256]byte
	return xxh3.Hash(c.Held.Append(c.Known.Extent.Append(buf[:0]))) | 1
}

// encodeDigests lists the days that have anything: for each, how long after the one before it comes, and its digest.
func (s *summary) encodeDigests() []byte {
	buf := make([]byte, 0, 9*len(s.cells)+4)
	var last extent.Day
	for i, c := range s.cells {
		if s.digests[i] != 0 {
			buf, last = binary.LittleEndian.AppendUint64(binary.AppendVarint(buf, int64(c.Day-last)), s.digests[i]), c.Day
		}
	}
	return buf
}

// differing returns the cells that do not match a peer's encoded digests. A day that only the peer has comes as an empty cell.
func (s *summary) differing(encoded []byte) (cells []store.Cell, ok bool) {
	theirs := fields.Cursor{Rest: encoded}
	own := 0
	unmatched := func(before extent.Day) {
		for ; own < len(s.cells) && s.cells[own].Day < before; own++ {
			if s.digests[own] != 0 {
				cells = append(cells, s.cells[own])
			}
		}
	}
	for day := extent.Day(0); len(theirs.Rest) > 0; {
		day += extent.Day(theirs.Varint())
		digest := theirs.Uint64()
		if unmatched(day); own == len(s.cells) || s.cells[own].Day != day {
			cells = append(cells, store.Cell{Day: day})
			continue
		}
		if s.digests[own] != digest {
			cells = append(cells, s.cells[own])
		}
		own++
	}
	unmatched(extent.MaxDay)
	return cells, !theirs.Failed
}

// overlay returns sorted cells with some of their days replaced or added.
func overlay(cells, with []store.Cell) []store.Cell {
	if len(with) == 0 {
		return cells
	}
	cells = slices.Clone(cells)
	for _, c := range with {
		if at, found := slices.BinarySearchFunc(cells, c.Day, compareDay); found {
			cells[at] = c
		} else {
			cells = slices.Insert(cells, at, c)
		}
	}
	return cells
}

func compareDay(c store.Cell, day extent.Day) int { return cmp.Compare(c.Day, day) }

// since returns the sorted cells from a day on.
func since(cells []store.Cell, day extent.Day) []store.Cell {
	at, _ := slices.BinarySearchFunc(cells, day, compareDay)
	return cells[at:]
}
