package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Custody returns the writes of which this node may have a copy, whether or not it can read that now: those that
// it holds, those in quarantined or missing files, and lost ones that its log may still have. Held says what a node can
// give. Only Custody can say that it has nothing left, and then only if no file is Unread.
func (s *Store) Custody(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent {
		if s.state == opened {
			return d.known.Extent
		}
		return d.held.Union(s.outOfReach(d, keys))
	})
}

// OutOfReach returns Custody less Held.
func (s *Store) OutOfReach(keys extent.Range, from, to extent.Day) extent.ByDay {
	return s.clipped(keys, from, to, func(d *day) extent.Extent { return s.outOfReach(d, keys) })
}

func (s *Store) outOfReach(d *day, keys extent.Range) extent.Extent {
	var all []extent.Extent
	if d.quarantined > 0 {
		for _, p := range d.parts {
			if p.Quarantined && p.Keys.Overlaps(keys) {
				all = append(all, d.mayBeIn(p))
			}
		}
	}
	if missing := d.missing().Clip(keys); !missing.IsEmpty() {
		all = append(all, d.vanished().Clip(keys))
		for _, seg := range s.segments {
			all = append(all, seg.mayHave(d.number, missing))
		}
	}
	return extent.UnionAll(all...).Subtract(d.held)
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

// vanished returns those of the missing writes whose files were not found. Their disk may only have been unmounted.
func (d *day) vanished() extent.Extent {
	var all []extent.Extent
	for _, l := range d.lost {
		if l.Cause == fileMissing {
			all = append(all, l.Extent)
		}
	}
	return extent.UnionAll(all...).Intersect(d.known.Extent).Subtract(d.held)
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
