package store

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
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

// dropRetired deletes the retired segments that Open found, to make room. Any of them may have
// the writes of a lost part, until those have been found in others.
func (s *Store) dropRetired() {
	lost := s.lostAtStart()
	var going []*logSegment
	var found extent.ByDay
	for _, seg := range s.segments {
		if seg.stage != dormant || seg.mark.Kept() {
			continue
		}
		if has := s.lostWritesIn(seg, lost); len(has) > 0 {
			found = extent.UnionByDay(found, has)
		} else {
			going = append(going, seg)
		}
	}
	if !slices.ContainsFunc(lost, func(d extent.DayExtent) bool { return !found.On(d.Day).Contains(d.Extent) }) {
		for _, seg := range going {
			_ = s.removeSegment(seg) // it only wastes space, and the next start tries again
		}
	}
}

// lostWritesIn returns those of some writes that a reading of a dormant segment gives.
func (s *Store) lostWritesIn(seg *logSegment, lost extent.ByDay) (has extent.ByDay) {
	if len(lost) == 0 {
		return nil
	}
	file, err := s.scan(index.Segment{Number: seg.Number})
	if err != nil {
		return nil
	}
	defer file.Close()
	opened := newLogSegment(file.Segment, retired, 0)
	for _, d := range lost {
		has = has.With(d.Day, opened.mayHave(d.Day, d.Extent))
	}
	return has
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
				return seg.stage != dormant || seg.reread.at > s.rt.Uptime()
			})
		}
	})
	if len(asleep) == 0 {
		return extent.Extent{}
	}
	_ = sched.Each(s.rt, len(asleep), s.cfg.Workers, func(i int) error { return s.rescue(ctx, asleep[i]) }) // it logs a failure
	return want.Intersect(s.Held(extent.All, day, day).On(day))
}
