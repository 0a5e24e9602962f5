package repair

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// summary is one shard's cells as surveys compare them, with a digest of each. They have no time bounds.
// Closed days have no held either: that is the keepers' business, and differs from member to member.
type summary struct {
	cells   []store.Cell
	digests []uint64
	// sources has the store's whole day from which each cell was cut, and open the first day that was not closed.
	sources []store.Cell
	open    extent.Day
}

// summaries remembers the last summary of each shard, so that a survey costs what has changed, not what is stored.
type summaries struct {
	mu   sync.Mutex
	last map[extent.Range]*summary
}

// summarize returns this node's retained cells on a shard's keys. The result must not be changed.
func (r *Repairer) summarize(keys extent.Range, from, open extent.Day) *summary {
	r.summaries.mu.Lock()
	last := cmp.Or(r.summaries.last[keys], &summary{})
	r.summaries.mu.Unlock()

	days := r.store.Days(keys, from, extent.MaxDay)
	s := &summary{sources: days, open: open, cells: make([]store.Cell, len(days)), digests: make([]uint64, len(days))}
	for i, day := range days {
		at, found := slices.BinarySearchFunc(last.sources, day.Day, compareDay)
		if found && day.Day < min(open, last.open) && last.sources[at].Known.Extent.Equal(day.Known.Extent) {
			s.cells[i], s.digests[i] = last.cells[at], last.digests[at]
			continue
		}
		cell := store.Cell{Day: day.Day, Known: extent.Known{Extent: day.Known.Extent.Clip(keys)}}
		if day.Day >= open {
			cell.Held = day.Held.Clip(keys)
		}
		s.cells[i], s.digests[i] = cell, digestOf(cell)
	}

	r.summaries.mu.Lock()
	defer r.summaries.mu.Unlock()
	r.summaries.last[keys] = s
	return s
}

// keepOnly forgets the summaries of all other shards.
func (s *summaries) keepOnly(records quorum.Table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.last, func(keys extent.Range, _ *summary) bool { return len(records.Overlapping(keys)) == 0 })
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
