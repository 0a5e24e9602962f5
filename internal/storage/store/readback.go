package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// Held is only what the index says. Before another copy is deleted for the sake of this one, its bytes
// are read back from the disk itself. Both functions record the damage that they find, as a scrub does.

// ReadBackParts reads the blocks that have some writes of a day, and returns the writes that it found intact in them.
// It leaves out those of a part that cannot be read now, or that a merge has just replaced.
func (s *Store) ReadBackParts(ctx context.Context, day extent.Day, writes extent.Extent) (extent.Extent, error) {
	return s.readBackParts(s.cfg.Budget.For(ctx, pace.Scrub), day, writes)
}

func (s *Store) readBackParts(ctx context.Context, day extent.Day, writes extent.Extent, except ...*Part) (extent.Extent, error) {
	if !s.isRunning() {
		return extent.Extent{}, ErrClosed
	}
	var intact []extent.Extent
	var errs []error
	for _, p := range s.partsBeside(except, day, writes) {
		if err := ctx.Err(); err != nil {
			return extent.UnionAll(intact...), err
		}
		share := p.Extent.Intersect(writes)
		_, _, err := s.verifyBlocks(ctx, p.file, func(now *Part) extent.Ranges { return share.Keys().Union(now.givenUp().Keys()) })
		var left *Part
		if s.locked(func() { left = p.file.part }); err == nil && left != nil {
			intact = append(intact, share.Intersect(left.Extent))
		}
		errs = append(errs, err)
	}
	return extent.UnionAll(intact...), errors.Join(errs...)
}

// partsBeside returns the listed parts, but for those in the files of some, that have any of some writes of a day. It pins none.
func (s *Store) partsBeside(except []*Part, day extent.Day, writes extent.Extent) []*Part {
	for _, d := range s.shown(day, day) {
		if list := d.view.Load().partList; list != nil && !writes.IsEmpty() {
			return slices.DeleteFunc(list.on(writes.Hull()), func(p *Part) bool {
				return !p.Extent.Overlaps(writes) || slices.ContainsFunc(except, func(o *Part) bool { return o.file == p.file })
			})
		}
	}
	return nil
}

// ReadBackLog returns those of some writes that are in no part yet, if all of the log that a start would need is intact.
// If it is not, they are flushed, and can then be read back from their parts.
func (s *Store) ReadBackLog(ctx context.Context, writes extent.ByDay) (extent.ByDay, error) {
	if !s.isRunning() {
		return nil, ErrClosed
	}
	logged := writes.Intersect(s.Unflushed(extent.All, extent.MaxDay))
	if len(logged) == 0 {
		return nil, nil
	}
	var report ScrubReport
	if err := s.scrubLog(s.cfg.Budget.For(ctx, pace.Scrub), &report); err != nil || report.DamagedSegments > 0 {
		return nil, err
	}
	return logged, nil
}

// hasIntactBeside reports whether the log and the other parts really have the writes that a part has given up. It reads
// all that they have of its writes, so that the index is right about those too.
func (s *Store) hasIntactBeside(ctx context.Context, p *Part, whole extent.Extent) (bool, error) {
	logged, err := s.ReadBackLog(ctx, extent.ByDay{}.With(p.Day, whole))
	if err != nil {
		return false, err
	}
	intact, err := s.readBackParts(s.cfg.Budget.For(ctx, pace.Scrub), p.Day, whole, p)
	return err == nil && extent.UnionAll(intact, logged.On(p.Day), p.Extent).Contains(whole), err
}
