package repair

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A node knows of 90 closed days, and few of them ever change. What is derived from
// them is remembered here, so that a survey or a release costs what has changed, not what is stored.

// closedDays is what the node knows of the retained closed days, unclipped. It is the
// very same value for as long as that stays the same, and does not change once it is stored.
type closedDays struct {
	cells []store.Cell
	// keys is where any of them has a write.
	keys extent.Ranges
}

// closedSummary is the summary of one shard's closed days. It does not change once it is stored.
type closedSummary struct {
	summary
	// sum is a digest of all the days together, which is zero if nothing is known.
	sum    uint64
	source *closedDays
}

func newClosedMemory() *closedMemory {
	return &closedMemory{days: &closedDays{}, shards: map[extent.Range]*closedSummary{}, heard: map[extent.Range]heardDays{}}
}

// closedMemory has the last of each.
type closedMemory struct {
	mu     sync.Mutex
	days   *closedDays
	shards map[extent.Range]*closedSummary
	// heard has, for a shard, the last closed days of a peer that differed from this node's.
	heard map[extent.Range]heardDays
}

type heardDays struct {
	sum   uint64
	cells []store.Cell
}

// recognize returns the closed days of a shard that have a digest, if this node has those or has just heard them.
// A stand-in's differ from the other members' for as long as it sits, and status asks about them at every poll.
func (m *closedMemory) recognize(keys extent.Range, own *closedSummary, sum uint64) (cells []store.Cell, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, known := range []heardDays{{}, {own.sum, own.cells}, m.heard[keys]} {
		if known.sum == sum {
			return known.cells, true
		}
	}
	return nil, false
}

func (m *closedMemory) hear(keys extent.Range, sum uint64, cells []store.Cell) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heard[keys] = heardDays{sum, cells}
}

// closedDays returns the days from from that are before open.
func (r *Repairer) closedDays(from, open extent.Day) *closedDays {
	cells := r.store.Days(extent.All, from, open-1)
	r.closed.mu.Lock()
	defer r.closed.mu.Unlock()
	r.closed.days = r.closed.days.next(cells)
	return r.closed.days
}

func sameKnown(a, b store.Cell) bool { return a.Day == b.Day && a.Known.Extent.Equal(b.Known.Extent) }

// next returns the closedDays that has the given cells, which is d if nothing has changed.
func (d *closedDays) next(cells []store.Cell) *closedDays {
	if slices.EqualFunc(d.cells, cells, sameKnown) {
		return d
	}
	shrunk := slices.ContainsFunc(d.cells, func(old store.Cell) bool {
		return !store.CellOn(cells, old.Day).Known.Extent.Contains(old.Known.Extent)
	})
	if shrunk {
		d = &closedDays{}
	}
	next := &closedDays{cells: cells, keys: d.keys}
	for _, c := range cells {
		if !sameKnown(c, store.CellOn(d.cells, c.Day)) {
			next.keys = next.keys.Union(c.Known.Extent.Keys())
		}
	}
	return next
}

// summarizeClosed returns the summary of days on a shard's keys. Its cells have no held:
// that is the keepers' business, and differs from member to member.
func (r *Repairer) summarizeClosed(days *closedDays, keys extent.Range) *closedSummary {
	r.closed.mu.Lock()
	last := r.closed.shards[keys]
	r.closed.mu.Unlock()
	if last == nil {
		last = &closedSummary{source: &closedDays{}}
	}
	if last.source == days {
		return last
	}
	s := last.next(days, keys)
	r.closed.mu.Lock()
	defer r.closed.mu.Unlock()
	r.closed.shards[keys] = s
	return s
}

// next cuts and digests only the days that have changed since s was made.
func (s *closedSummary) next(days *closedDays, keys extent.Range) *closedSummary {
	next := &closedSummary{source: days}
	if !days.keys.Overlaps(keys) {
		return next
	}
	next.cells, next.digests = make([]store.Cell, 0, len(days.cells)), make([]uint64, 0, len(days.cells))
	for _, day := range days.cells {
		if !sameKnown(day, store.CellOn(s.source.cells, day.Day)) {
			next.add(store.Cell{Day: day.Day, Known: extent.Known{Extent: day.Known.Extent.Clip(keys)}})
		} else if at, found := slices.BinarySearchFunc(s.cells, day.Day, compareDay); found {
			next.cells, next.digests = append(next.cells, s.cells[at]), append(next.digests, s.digests[at])
		}
	}
	for i, c := range next.cells {
		var digest [8]byte
		binary.LittleEndian.PutUint64(digest[:], next.digests[i])
		next.sum += xxh3.HashSeed(digest[:], uint64(c.Day))
	}
	return next
}

// keepOnly forgets the summaries of all other shards.
func (m *closedMemory) keepOnly(records quorum.Table) {
	m.mu.Lock()
	defer m.mu.Unlock()
	gone := func(keys extent.Range) bool {
		rec := records.At(keys.First)
		return rec == nil || rec.Keys != keys
	}
	maps.DeleteFunc(m.shards, func(keys extent.Range, _ *closedSummary) bool { return gone(keys) })
	maps.DeleteFunc(m.heard, func(keys extent.Range, _ heardDays) bool { return gone(keys) })
}
