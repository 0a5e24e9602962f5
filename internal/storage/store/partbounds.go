package store

import (
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A keeper gives its writes the whole day, since exact bounds would take ten times its room. But a
// part has every row of its writes, so its own times bound them for a member, which has to describe their loss.

// widestPartMillis is the longest time of a part that is worth listing in its writes' bounds.
const widestPartMillis = 12 * 3600 * 1000

// Bounds returns the share of some writes that is in parts, with the time bounds that this node can give it.
func (s *Store) Bounds(writes extent.ByDay) (cells []Cell) {
	for _, w := range writes {
		for _, d := range s.shown(w.Day, w.Day) {
			view := s.exactView(d, w.Extent.Hull())
			var parts []part.Info
			var extents []extent.Extent
			for _, p := range view.on(w.Extent.Hull()) {
				if e := p.Extent.Intersect(w.Extent); !e.IsEmpty() {
					parts, extents = append(parts, part.Info{Extent: e, MinTime: p.MinTime, MaxTime: p.MaxTime}), append(extents, e)
				}
			}
			if e := extent.UnionAll(extents...); !e.IsEmpty() {
				times := view.known.Times.Only(e.IDs())
				if times.IsAllDay() {
					times = timesOf(parts)
				}
				cells = append(cells, Cell{Day: w.Day, Known: extent.Known{Extent: e, Times: times}, Trusted: true})
			}
		}
	}
	return cells
}

// NarrowTimes bounds the offered writes by their parts, if they have nothing but the whole day.
func (o *Offer) NarrowTimes() {
	if o.Times.IsAllDay() {
		parts := make([]part.Info, len(o.Parts))
		for i := range o.Parts {
			parts[i] = o.Parts[i].Info
		}
		o.Times = timesOf(parts)
	}
}

func timesOf(parts []part.Info) extent.Times {
	var times extent.TimesBuilder
	for _, p := range parts {
		from, to := p.MinTime, p.MaxTime
		if to < from || to-from > widestPartMillis {
			from, to = math.MinInt64, math.MaxInt64
		}
		times.Merge(extent.Times{}.With(p.Extent.IDs(), from, to))
	}
	return times.Build()
}
