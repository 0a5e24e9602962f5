package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// freshFor is how long a part that has been written from verified bytes takes another's place without being read back.
	// So a repair, whose slices cover what the node had, seldom waits for a reading.
	freshFor = time.Minute
	// coverPatience is how long it waits for one.
	coverPatience = 200 * time.Millisecond
)

// dropCovered removes the parts near e whose writes are all in other parts, which have just been written or read back.
// They are harmless, so a failure is left for compaction to clear up.
func (s *Store) dropCovered(day extent.Day, e extent.Extent) {
	covered := s.coveredParts(day, e)
	if len(covered) == 0 {
		return
	}
	ctx, cancel := s.rt.WithTimeout(context.Background(), coverPatience)
	defer cancel()
	spare := slices.DeleteFunc(slices.Clone(covered), func(p *Part) bool {
		others := s.partsBeside(covered, day, p.Extent)
		s.locked(func() {
			others = slices.DeleteFunc(others, func(o *Part) bool { return o.file.freshTill <= s.rt.Uptime() })
		})
		rest := p.Extent.Subtract(extentOf(others))
		intact, _ := s.readBackParts(ctx, day, rest, covered...)
		return !intact.Contains(rest)
	})
	if len(spare) == 0 {
		return
	}
	defer hold(s.shrinking)()
	var removed []lineage.PartID
	for _, p := range spare {
		if s.allLive(p) && extentOf(s.partsBeside(spare, day, p.Extent)).Contains(p.Extent) {
			removed = append(removed, p.file.id)
		}
	}
	if len(removed) > 0 {
		_ = s.editDay(index.Day{Day: day, Removed: removed})
	}
}

// coveredParts returns parts near some writes that the index shows the intact ones among the rest to cover.
func (s *Store) coveredParts(day extent.Day, near extent.Extent) (covered []*Part) {
	var pending bool
	if s.locked(func() { pending = s.deletesPending }); pending {
		return nil // the part that goes could be the only one that would have stayed
	}
	for _, p := range s.partsBeside(nil, day, near) {
		if p.Quarantined {
			continue
		}
		rivals := slices.DeleteFunc(s.partsBeside(covered, day, p.Extent), func(o *Part) bool { return o.file == p.file || o.Quarantined })
		if extentOf(rivals).Contains(p.Extent) {
			covered = append(covered, p)
		}
	}
	return covered
}

// A listing may show a file that listed parts cover, such as the input of a merge that a crash kept from being deleted.
// It stays pinned until they have been read back, for which a start does not wait.

// checkSpares begins to settle those files, unless that is under way.
func (s *Store) checkSpares(ctx context.Context) {
	var due bool
	if s.locked(func() {
		if due = len(s.suspects.spares) > 0 && !s.suspects.settling; due {
			s.suspects.settling = true
		}
	}); !due {
		return
	}
	s.tasks.Go(func() {
		if s.settleSpares(s.cfg.Budget.For(ctx, pace.Scrub)) != nil {
			sched.Sleep(ctx, s.rt, retryInterval)
		}
		s.locked(func() { s.suspects.settling = false })
		s.wakeJanitor.Notify()
	})
}

// settleSpares has each of the files deleted if its writes are intact in listed parts, and otherwise adopts it.
func (s *Store) settleSpares(ctx context.Context) error {
	if err := s.scrubbing.Acquire(ctx); err != nil {
		return err
	}
	defer s.scrubbing.Release()
	var spares, needed []*stray
	s.locked(func() { spares, s.suspects.spares = s.suspects.spares, nil })
	var errs []error
	read := map[extent.Day]extent.Extent{} // a merge's many inputs have one cover
	for _, st := range spares {
		f, writes := st.file, st.footer.Extent
		if !read[f.day].Contains(writes) {
			var all []extent.Extent
			for _, other := range spares {
				if other.file.day == f.day && other.footer.Keys.Overlaps(st.footer.Keys) {
					all = append(all, other.footer.Extent)
				}
			}
			intact, err := s.readBackParts(ctx, f.day, extent.UnionAll(all...).Subtract(read[f.day]))
			read[f.day], errs = read[f.day].Union(intact), append(errs, err)
		}
		s.locked(func() {
			if !read[f.day].Contains(writes) {
				s.untrack(f)
				needed = append(needed, &stray{file: &file{fileKey: f.fileKey}, size: st.size})
			}
			s.unpin(f)
		})
	}
	return errors.Join(append(errs, s.adopt(ctx, needed, true, new(ScrubReport)))...)
}
