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

// Cells returns the days from from to to, each as of one moment, clipped to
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
	begun, days := s.isBegun.Load(), s.shown(from, to)
	cells := make([]Cell, len(days))
	for i, d := range days {
		v := s.exactView(d, keys)
		if cells[i] = (Cell{Day: d.number, Known: v.known, Trusted: true}); begun {
			cells[i].Held = v.held
		}
	}
	return cells
}

// Known returns the Known of Cells, without time bounds. It takes no lock, so each day is of its own moment.
func (s *Store) Known(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.shownOn(keys, from, to, func(v *dayView) extent.Extent { return v.known.Extent })
}

// Held is the same for the Held of Cells.
func (s *Store) Held(keys extent.Range, from, to extent.Day) extent.ByDay {
	if !s.isBegun.Load() {
		return nil
	}
	return s.shownOn(keys, from, to, func(v *dayView) extent.Extent { return v.held })
}

// shownOn returns an extent of each day's view, on keys, with the writes of its heads.
func (s *Store) shownOn(keys extent.Range, from, to extent.Day, of func(*dayView) extent.Extent) (found extent.ByDay) {
	days := s.shown(from, to)
	for i, d := range days {
		v := s.settledView(d)
		if e := v.withHeads(of(v), keys); !e.IsEmpty() {
			found = slices.Grow(found, len(days)-i).With(d.number, e)
		}
	}
	return slices.Clip(found)
}

// clipped returns an extent of each day that views do not have, on keys. It clips them once the lock is free.
func (s *Store) clipped(keys extent.Range, from, to extent.Day, of func(*day) extent.Extent) extent.ByDay {
	var whole extent.ByDay
	s.locked(func() {
		for _, d := range s.daysIn(from, to) {
			whole = whole.With(d.number, of(d.settle(keys)))
		}
	})
	return whole.Clip(keys)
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

// Changes returns a channel that is closed when held next grows.
func (s *Store) Changes() <-chan struct{} { return s.grew.Next() }
