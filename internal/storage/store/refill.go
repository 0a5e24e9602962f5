package store

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// refillRows is how many rows Refill commits at once, after the first write.
const refillRows = 1 << 18

// Refill commits again whatever of want the kept log still has, and returns it.
// That saves the rows of a lost part when no peer can supply them.
func (s *Store) Refill(ctx context.Context, day extent.Day, want extent.Extent) (refilled extent.Extent, err error) {
	var replaying bool
	if s.locked(func() { replaying = s.replaying }); replaying {
		return refilled, nil // the log cannot be read by id yet, and waiting would hold up the caller
	}
	if err := s.wakeRetired(ctx, day, want); err != nil {
		s.cfg.Log.Warn("a flushed log segment cannot be read", "err", err)
	}
	for !want.IsEmpty() {
		writes, err := s.ReadWrites(ctx, day, want, refillRows)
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

// dropRetired deletes those segments instead, to make room.
func (s *Store) dropRetired() {
	for _, found := range s.found.retired {
		_ = s.cfg.Dir.Remove(segment.Name(found.Number)) // it only wastes space, and the next start tries again
	}
	s.found.retired = nil
}

// wakeRetired reads the dormant segments, if damage has taken some of want.
func (s *Store) wakeRetired(ctx context.Context, day extent.Day, want extent.Extent) error {
	var asleep []*logSegment
	s.locked(func() {
		if slices.ContainsFunc(s.dayIfAny(day).settle(extent.All).lost, func(l index.Lost) bool { return l.Extent.Overlaps(want) }) {
			asleep = slices.DeleteFunc(slices.Clone(s.segments), func(seg *logSegment) bool { return seg.stage != dormant })
		}
	})
	return sched.Each(s.rt, len(asleep), s.cfg.Workers, func(i int) error {
		file, err := s.scan(index.Segment{Number: asleep[i].Number})
		if err != nil {
			return err
		}
		awake := newLogSegment(file.Segment, retired, asleep[i].length)
		err = s.replaySegment(ctx, replayJob{awake, file.Entries, make([]bool, len(file.Entries))})
		if err != nil || ctx.Err() != nil || !s.replaceSegment(asleep[i], awake) {
			_ = file.Close() // it was only read
		}
		return err
	})
}

// replaceSegment reports false if old has been deleted, or the store is closing.
func (s *Store) replaceSegment(old, seg *logSegment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.segments, old)
	if i < 0 || s.state != running {
		return false
	}
	s.segments[i] = seg
	s.wakeFlusher.Notify()
	return true
}
