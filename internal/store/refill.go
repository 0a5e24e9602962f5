package store

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/sched"
	"github.com/corvane-telemetry/stemma/internal/store/index"
	"github.com/corvane-telemetry/stemma/internal/store/segment"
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
	for !want.IsEmpty() {
		writes, err := s.ReadWrites(ctx, day, want, refillRows)
		if len(writes) == 0 {
			return refilled, err
		}
		commit := s.Append(writes)
		if !s.rt.Wait(ctx, commit.Done(), sched.Forever) {
			return refilled, ctx.Err()
		}
		if err := commit.Err(); err != nil {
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

// lostCell is what damaged parts have taken from a day, and nothing has replaced.
type lostCell struct {
	day    extent.Day
	extent extent.Extent
}

func (s *Store) lostCells() (cells []lostCell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		for _, l := range d.settle(extent.All).lost {
			if e := l.Extent.Intersect(d.known.Extent).Subtract(d.held); !e.IsEmpty() {
				cells = append(cells, lostCell{d.number, e})
			}
		}
	}
	return cells
}

// sortRetired deletes the retired segments that Open found, except those with
// lost writes, which may be the last copy. These it keeps for Refill, and it
// returns the jobs that learn their labels. If nothing is lost it reads nothing.
func (s *Store) sortRetired(lost []lostCell) (jobs []replayJob) {
	for _, number := range s.found.retired {
		if len(lost) > 0 {
			file, err := s.scan(index.Segment{Number: number})
			if err != nil {
				s.cfg.Log.Warn("a flushed log segment cannot be read, and is left for the next start", "err", err)
				continue
			}
			if slices.ContainsFunc(lost, func(c lostCell) bool { return len(file.Find(c.day, c.extent)) > 0 }) {
				seg := &logSegment{Segment: file.Segment, length: file.Length(), ended: true, retired: true}
				s.locked(func() { s.segments = slices.Insert(s.segments, len(jobs), seg) })
				jobs = append(jobs, replayJob{seg, file.Entries, make([]bool, len(file.Entries))})
				continue
			}
			_ = file.Close() // it was only read
		}
		_ = s.cfg.Dir.Remove(segment.Name(number)) // it only wastes space, and the next start tries again
	}
	s.found.retired = nil
	return jobs
}
