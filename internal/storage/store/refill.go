package store

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Refill commits again whatever of want the kept log still has, and returns it.
// That saves the rows of a lost part when no peer can supply them.
func (s *Store) Refill(ctx context.Context, day extent.Day, want extent.Extent) (refilled extent.Extent, err error) {
	var replaying bool
	if s.locked(func() { replaying = s.replaying }); replaying {
		return refilled, nil // the log cannot be read by id yet, and waiting would hold up the caller
	}
	refilled = s.refillFromDormant(ctx, day, want)
	want = want.Subtract(refilled)
	for !want.IsEmpty() {
		writes, err := s.ReadWrites(ctx, day, want, s.LogReadBytes())
		if len(writes) == 0 {
			return refilled, err
		}
		if err := s.Commit(ctx, writes); err != nil {
			return refilled, err
		}
		got := make([]extent.Extent, len(writes))
		for i, w := range writes {
			got[i] = extent.OfWrite(w.Keys, w.ID)
		}
		refilled = refilled.Union(extent.UnionAll(got...))
		want = want.Subtract(refilled)
	}
	return refilled, nil
}

// keepRetired takes over the retired segments that Open found. They stay
// dormant, and so cost a start nothing, unless a part is lost before they expire.
func (s *Store) keepRetired() {
	var kept []*logSegment
	for _, found := range s.found.retired {
		kept = append(kept, newLogSegment(&segment.Segment{Number: found.Number}, dormant, found.Length))
	}
	s.locked(func() { s.segments = append(kept, s.segments...) })
}

// dropRetired deletes those segments instead, to make room, unless they may have writes of a part that is lost.
func (s *Store) dropRetired() {
	lost := s.lostAtStart()
	s.found.retired = slices.DeleteFunc(s.found.retired, func(found index.Segment) bool {
		if len(lost) > 0 {
			file, err := s.scan(index.Segment{Number: found.Number})
			if err != nil {
				return false
			}
			defer file.Close()
			if file.Fault() != nil || slices.ContainsFunc(lost, func(d extent.DayExtent) bool { return len(file.Find(d.Day, d.Extent)) > 0 }) {
				return false
			}
		}
		_ = s.cfg.Dir.Remove(segment.Name(found.Number)) // it only wastes space, and the next start tries again
		return true
	})
}

// lostAtStart returns the writes that the index has as lost, and those of the parts that the start's listing does not show whole.
func (s *Store) lostAtStart() (lost extent.ByDay) {
	isThere := s.found.shows()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		absent := slices.DeleteFunc(slices.Clone(d.parts), func(p *Part) bool {
			return s.found.unlisted != nil || isThere(p.file.name(), p.Size)
		})
		lost = lost.With(d.number, d.settle(extent.All).missing().Union(extentOf(absent)))
	}
	return lost
}

// refillFromDormant is Refill for the dormant segments, which it reads only if damage has taken some of want.
func (s *Store) refillFromDormant(ctx context.Context, day extent.Day, want extent.Extent) extent.Extent {
	var asleep []*logSegment
	s.locked(func() {
		if want = want.Intersect(s.dayIfAny(day).settle(extent.All).missing()); !want.IsEmpty() {
			asleep = slices.DeleteFunc(slices.Clone(s.segments), func(seg *logSegment) bool {
				return seg.stage != dormant || seg.unread || seg.reread.at > s.rt.Uptime()
			})
		}
	})
	if len(asleep) == 0 {
		return extent.Extent{}
	}
	_ = sched.Each(s.rt, len(asleep), s.cfg.Workers, func(i int) error { // rescan logs a failure
		return s.rescan(ctx, asleep[i], func(e *segment.Entry) extent.Extent {
			if e.Day != day {
				return extent.Extent{}
			}
			return want
		})
	})
	return want.Intersect(s.Held(extent.All, day, day).On(day))
}
