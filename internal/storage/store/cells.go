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
		if cells[i] = (Cell{Day: d.number, Known: d.known}); s.state != opened {
			cells[i].Held = d.held
		}
	}
	return cells
}

// Known returns the Known of Cells, without time bounds.
func (s *Store) Known(keys extent.Range, from, to extent.Day) (known extent.ByDay) {
	for _, c := range s.Days(keys, from, to) {
		known = known.With(c.Day, c.Known.Extent.Clip(keys))
	}
	return known
}

// Losses returns a count that rises whenever held may have shrunk, by damage or by deletion.
func (s *Store) Losses() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.losses
}

// Mishaps returns a count that rises whenever held may have shrunk other than by Drop or Expire.
func (s *Store) Mishaps() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mishaps
}

// Held returns the Held of Cells.
func (s *Store) Held(keys extent.Range, from, to extent.Day) (held extent.ByDay) {
	for _, c := range s.Days(keys, from, to) {
		held = held.With(c.Day, c.Held.Clip(keys))
	}
	return held
}

// Changes returns a channel that is closed when held next grows.
func (s *Store) Changes() <-chan struct{} { return s.grew.Next() }
