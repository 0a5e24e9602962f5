package store

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Cell is what a node knows and holds of one key range on one day.
type Cell struct {
	Day   extent.Day
	Known extent.Known
	Held  extent.Extent
	// Trusted says that Known's time bounds come from a store that widens those of earlier releases. No others count.
	Trusted bool `cbor:",omitempty"`
}

// CellOn returns one day of sorted cells, which is empty if they leave it out.
func CellOn(cells []Cell, day extent.Day) Cell {
	if at, ok := slices.BinarySearchFunc(cells, day, func(c Cell, day extent.Day) int { return cmp.Compare(c.Day, day) }); ok {
		return cells[at]
	}
	return Cell{Day: day}
}

// Cells returns one consistent view of the days from from to to, clipped to
// keys, in order. Days on which nothing is known there are left out. Nothing
// is held until Begin has checked the bucket.
func (s *Store) Cells(keys extent.Range, from, to extent.Day) []Cell {
	cells := s.Days(keys, from, to)
	for i, c := range cells {
		cells[i].Known, cells[i].Held = c.Known.Clip(keys), c.Held.Clip(keys)
	}
	return slices.DeleteFunc(cells, func(c Cell) bool { return c.Known.Extent.IsEmpty() })
}

// Days is Cells without the clipping, and so is cheap. Outside keys it may lack the latest writes.
// A day that has not changed gives the very same extents, which compare equal at no cost.
func (s *Store) Days(keys extent.Range, from, to extent.Day) []Cell {
	s.mu.Lock()
	defer s.mu.Unlock()
	days := s.daysIn(from, to)
	cells := make([]Cell, len(days))
	for i, d := range days {
		d.settle(keys)
		if cells[i] = (Cell{Day: d.number, Known: d.known, Trusted: true}); s.state != opened {
			cells[i].Held = d.held
		}
	}
	return cells
}

// Known returns the Known of Cells, without time bounds.
func (s *Store) Known(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent { return d.known.Extent })
}

// clipped returns an extent of each day, on keys. It clips them once the lock is free.
func (s *Store) clipped(keys extent.Range, from, to extent.Day, of func(*day) extent.Extent) (found extent.ByDay) {
	var whole extent.ByDay
	s.locked(func() {
		days := s.daysIn(from, to)
		for i, d := range days {
			if e := of(d.settle(keys)); !e.IsEmpty() {
				whole = slices.Grow(whole, len(days)-i).With(d.number, e)
			}
		}
	})
	found = whole[:0]
	for _, d := range whole {
		found = found.With(d.Day, d.Extent.Clip(keys))
	}
	if len(found) == 0 {
		return nil
	}
	return slices.Clip(found)
}

// Losses returns a count that rises whenever held may have shrunk, by damage or by deletion.
func (s *Store) Losses() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.losses
}

// Mishaps returns a count that rises whenever held may have shrunk other than by Drop, Release or Expire.
func (s *Store) Mishaps() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mishaps
}

// Held returns the Held of Cells.
func (s *Store) Held(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent {
		if s.state == opened {
			return extent.Extent{}
		}
		return d.held
	})
}

// Changes returns a channel that is closed when held next grows.
func (s *Store) Changes() <-chan struct{} { return s.grew.Next() }
