package store

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Readers of parts, heads, known and held take no lock. Whoever changes a day's, under Store.mu, publishes a new view of it before letting go.

// dayView is a day's parts and heads at one moment. It is immutable, though its heads go on growing.
type dayView struct {
	*partList
	heads  []*dayHead
	parked []*parkedCell
	// known and held may lack the writes of those two. They count for nothing unless settled is set.
	known         extent.Known
	held, inParts extent.Extent
	settled       bool
}

// partList is the parts of a day, oldest first.
type partList struct {
	parts []*Part

	sorting sync.Once
	byKey   []placedPart
}

// placedPart says where a part's writes lie. Its own keys may be a million times wider.
type placedPart struct {
	hull extent.Range
	// reach is the last key of this hull and of all that begin before it.
	reach extent.Key
	at    int
}

// show publishes the day.
func (d *day) show() {
	v, old := &dayView{parked: slices.Clip(d.parked), known: d.known, held: d.held, inParts: d.inParts, settled: !d.shrunk}, d.view.Load()
	if d.unshown = false; old != nil && slices.Equal(old.heads, d.heads) {
		v.heads = old.heads
	} else {
		v.heads = slices.Clone(d.heads)
	}
	if old != nil && len(old.parts) == len(d.parts) && (len(d.parts) == 0 || &old.parts[0] == &d.parts[0]) {
		v.partList = old.partList
	} else {
		v.partList = &partList{parts: slices.Clip(d.parts)}
	}
	d.view.Store(v)
}

// settledView returns a view of the day whose known and held count. It takes the lock only before Begin and just after a loss.
func (s *Store) settledView(d *day) *dayView {
	if begun, v := s.isBegun.Load(), d.view.Load(); begun && v.settled {
		return v
	}
	return s.exactView(d, extent.All)
}

// exactView is settledView for one who needs the time bounds of the heads on keys. It takes the lock if there are any.
func (s *Store) exactView(d *day, keys extent.Range) *dayView {
	begun, v := s.isBegun.Load(), d.view.Load()
	if begun && v.settled && !slices.ContainsFunc(v.heads, func(h *dayHead) bool { return h.keys.Overlaps(keys) }) && !v.hasParked(keys) {
		return v
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.settle(keys); !begun || !v.settled || d.unshown {
		d.show()
	}
	return d.view.Load()
}

// withHeads returns the share on keys of e and of the writes that are in heads or parked.
func (v *dayView) withHeads(e extent.Extent, keys extent.Range) extent.Extent {
	e = e.Clip(keys)
	for t := range talliesOf(v.heads, v.parked) {
		if shared, ok := t.keys.Intersect(keys); ok {
			e = e.Union(extent.Of(shared, *t.shown.Load()))
		}
	}
	return e
}

func (v *dayView) hasParked(keys extent.Range) bool {
	return slices.ContainsFunc(v.parked, func(p *parkedCell) bool { return p.keys.Overlaps(keys) })
}

// setDays replaces the list of days, whose elements are never overwritten.
func (s *Store) setDays(days []*day) {
	s.days = days
	s.shownDays.Store(&days)
}

// shown is daysIn for callers that do not hold s.mu. They may use only each day's number and view.
func (s *Store) shown(from, to extent.Day) []*day {
	if days := s.shownDays.Load(); days != nil {
		return daysIn(*days, from, to)
	}
	return nil
}

// listedParts yields every listed part, by day and then by age.
func (s *Store) listedParts() iter.Seq[*Part] {
	return func(yield func(*Part) bool) {
		for _, d := range s.shown(extent.MinDay, extent.MaxDay) {
			for _, p := range d.view.Load().parts {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// on returns the parts whose writes may lie on keys, oldest first.
func (l *partList) on(keys extent.Range) []*Part {
	l.sorting.Do(l.sort)
	found := make([]int, 0, 32)
	first := sort.Search(len(l.byKey), func(i int) bool { return !l.byKey[i].reach.Less(keys.First) })
	for _, p := range l.byKey[first:] {
		if keys.Last.Less(p.hull.First) {
			break
		} else if p.hull.Overlaps(keys) {
			found = append(found, p.at)
		}
	}
	slices.Sort(found)
	parts := slices.Grow([]*Part(nil), len(found))
	for _, at := range found {
		parts = append(parts, l.parts[at])
	}
	return parts
}

func (l *partList) sort() {
	l.byKey = make([]placedPart, 0, len(l.parts))
	for at, p := range l.parts {
		if !p.Extent.IsEmpty() {
			l.byKey = append(l.byKey, placedPart{hull: p.Extent.Hull(), at: at})
		}
	}
	slices.SortFunc(l.byKey, func(a, b placedPart) int { return a.hull.First.Compare(b.hull.First) })
	var reach extent.Key
	for i, p := range l.byKey {
		if reach.Less(p.hull.Last) {
			reach = p.hull.Last
		}
		l.byKey[i].reach = reach
	}
}

// pinChosen pins the parts that choose picks from a day's view. If one has left the index meanwhile, it has a later view chosen from.
func (s *Store) pinChosen(d *day, choose func(*dayView) []*Part) (*dayView, []*Part) {
	for {
		view := d.view.Load()
		if parts := choose(view); s.tryPin(parts) {
			return view, parts
		}
	}
}

// tryPin pins all the parts, or none if one has left the index. A view that is loaded after that no longer has it.
func (s *Store) tryPin(parts []*Part) bool {
	for _, p := range parts {
		p.file.pin()
	}
	if !slices.ContainsFunc(parts, func(p *Part) bool { return !p.file.listed.Load() }) {
		return true
	}
	s.unpinAll(parts)
	s.locked(func() {}) // waits for the end of that edit
	return false
}

// pinParts pins and returns the listed parts for which keep is true.
func (s *Store) pinParts(keep func(*Part) bool) (all []*Part) {
	for _, d := range s.shown(extent.MinDay, extent.MaxDay) {
		_, parts := s.pinChosen(d, func(v *dayView) []*Part {
			return slices.DeleteFunc(slices.Clone(v.parts), func(p *Part) bool { return !keep(p) })
		})
		all = append(all, parts...)
	}
	return all
}
