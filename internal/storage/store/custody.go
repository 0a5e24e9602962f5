package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Custody returns the writes of which this node may have a copy, whether or not it can read that now: those that
// it holds, those in quarantined files, and lost ones, which may turn up again. Held says what a node can
// give. Only Custody can say that it has nothing left, and then only if no file is Unread.
func (s *Store) Custody(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent {
		if s.state == opened {
			return d.known.Extent
		}
		return d.held.Union(d.outOfReach(keys))
	})
}

// OutOfReach returns Custody less Held.
func (s *Store) OutOfReach(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent { return d.outOfReach(keys) })
}

func (d *day) outOfReach(keys extent.Range) extent.Extent {
	return d.inQuarantine(keys).Union(d.missing().Clip(keys)).Subtract(d.held)
}

// inQuarantine returns the writes that the quarantined files on keys would have if they were intact.
func (d *day) inQuarantine(keys extent.Range) extent.Extent {
	var all []extent.Extent
	if d.quarantined > 0 {
		for _, p := range d.parts {
			if p.Quarantined && p.Keys.Overlaps(keys) {
				all = append(all, d.mayBeIn(p))
			}
		}
	}
	return extent.UnionAll(all...)
}

// mayBeIn returns the known writes that a part's file would have if it were intact.
func (d *day) mayBeIn(p *Part) extent.Extent {
	if !p.Quarantined {
		return p.Extent
	}
	return p.whole().Intersect(d.known.Extent)
}

// missing returns the writes that damage took from this node, and that it has not got back.
func (d *day) missing() extent.Extent {
	if len(d.lost) == 0 {
		return extent.Extent{}
	}
	all := make([]extent.Extent, len(d.lost))
	for i, l := range d.lost {
		all[i] = l.Extent
	}
	return extent.UnionAll(all...).Intersect(d.known.Extent).Subtract(d.held)
}

// vanished returns those of the missing writes that no listed file had. Their disk may only have been unmounted.
func (d *day) vanished() extent.Extent {
	missing := d.missing()
	if missing.IsEmpty() {
		return missing
	}
	return missing.Subtract(d.inQuarantine(extent.All))
}

// mayHave returns the share of want that is in the segment, or all of it if the segment has not been read.
func (seg *logSegment) mayHave(day extent.Day, want extent.Extent) extent.Extent {
	if seg.stage == dormant {
		return want
	}
	var all []extent.Extent
	for _, found := range seg.Find(day, want) {
		all = append(all, found.Extent())
	}
	return extent.UnionAll(all...).Intersect(want)
}
