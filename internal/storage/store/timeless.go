package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// timeless is the writes that a start has found named, but in no record with their time bounds. An edit leaves out those of
// writes that were known already. If the record that had them is lost, those of neighbouring writes would pass for theirs.
// Every start looks for such writes, since a log that was cut short shows no damage.
type timeless map[extent.Day]extent.Extent

// drop notes writes whose bounds have been found.
func (t timeless) drop(day extent.Day, writes extent.Extent) {
	if before, ok := t[day]; ok {
		t[day] = before.Subtract(writes)
	}
}

// noteTimeless takes in an edit of the index that Open is about to apply.
func (s *Store) noteTimeless(e *index.Edit) {
	t := s.found.timeless
	for _, d := range e.Days {
		if d.Known != nil {
			t[d.Day] = stillTimeless(t[d.Day], s.dayIfAny(d.Day).known.Extent, d.Known)
		}
	}
}

// stillTimeless returns a day's timeless writes once more has been added to those that were known.
func stillTimeless(before, known extent.Extent, more *extent.Known) extent.Extent {
	unbounded := more.Unbounded()
	return before.Subtract(more.Extent.Subtract(unbounded)).Union(unbounded.Subtract(known))
}

// boundTimeless gives those writes the whole day. That needs no edit, since the next start finds them again.
//
// Earlier releases could store bounds that were too narrow, and those look like true ones. So all writes get the whole day,
// up to the last day that such a release left. Bounds from elsewhere count only if their store has done the same: see Cell.Trusted.
func (s *Store) boundTimeless() {
	if s.distrusted == nil || *s.distrusted >= extent.LastingDay { // no such release wrote to that day, and all others precede it
		s.distrusted = new(extent.MinDay)
		if dated, _ := findDay(s.days, extent.LastingDay); dated > 0 {
			*s.distrusted = s.days[dated-1].number
		}
	}
	for _, d := range s.days {
		writes := d.known.Extent
		if d.number > *s.distrusted {
			writes = writes.Intersect(s.found.timeless[d.number])
		}
		if !writes.IsEmpty() {
			d.known = d.known.Union(extent.AllDay(writes))
		}
	}
}
