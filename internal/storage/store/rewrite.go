package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// allLive reports whether the index still lists the parts just as they are.
func (s *Store) allLive(parts ...*Part) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(parts, func(p *Part) bool { return p.file.part != p })
}

// Sweep deletes the quarantined files whose writes this node has read back elsewhere, once everywhere reports that all three
// owners do. Good blocks that are not also in other parts here are first copied into new parts, unless they are
// nearly all of the file: that one is kept, and goes back into use. A node that is no owner loses its files by Release or Drop.
func (s *Store) Sweep(ctx context.Context, everywhere func(extent.Day, extent.Extent) bool) error {
	if !s.isRunning() {
		return ErrClosed
	}
	parts := s.pinParts(func(p *Part) bool { return p.Quarantined && !p.unread() })
	defer s.unpinAll(parts)
	var errs []error
	for _, p := range parts {
		var whole extent.Extent
		var held bool
		s.locked(func() {
			d := s.dayIfAny(p.Day).settle(extent.All)
			whole = d.mayBeIn(p)
			held = d.held.Contains(whole)
		})
		if held && everywhere(p.Day, whole) {
			intact, err := s.hasIntactBeside(ctx, p, whole)
			if intact {
				err = s.discard(ctx, p)
			}
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func (s *Store) discard(ctx context.Context, p *Part) error {
	if !s.redundant(p.file) {
		if s.slightlyDamaged(ctx, p) {
			return s.keepUsing(p)
		}
		if err := s.salvage(ctx, p); err != nil {
			s.Fail(ctx, p, err)
			return err
		}
	}
	defer hold(s.shrinking)()
	if !s.redundant(p.file) {
		return ErrConflict
	}
	// Its footer may be intact. A start that adopted it would take its bad blocks
	// for the writes that have been fetched into the log, and not replay those.
	file := []lineage.PartID{p.file.id}
	return s.editDay(index.Day{Day: p.Day, Removed: file, Tombstones: []index.Tombstone{{Files: file}}})
}

// slightlyDamaged reports whether so little of a quarantined part is bad that copying the rest would not pay.
func (s *Store) slightlyDamaged(ctx context.Context, p *Part) bool {
	r, err := p.Reader(ctx)
	return err == nil && r.Footer().MostlyIn(p.Extent.Keys())
}

// keepUsing ends a part's quarantine. Its bad blocks stay in the file, but outside its extent, and so are never read.
func (s *Store) keepUsing(p *Part) error {
	defer hold(s.shrinking)()
	if !s.allLive(p) {
		return ErrConflict
	}
	entry := p.entry()
	entry.Damage = nil
	return s.editDay(index.Day{Day: p.Day, Parts: []index.Part{entry}})
}

// redundant reports whether the other parts have all that the file still offers.
func (s *Store) redundant(f *file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(s.dayIfAny(f.day).parts), func(p *Part) bool { return p.file == f })
	return f.part == nil || extentOf(others).Contains(f.part.Extent)
}

// salvage copies each run of a quarantined part's good blocks into a part of its own.
func (s *Store) salvage(ctx context.Context, p *Part) error {
	r, err := p.Reader(ctx)
	if err != nil {
		return err
	}
	var cuts extent.Ranges
	for _, keys := range p.Extent.Keys() {
		if blocks := r.Footer().BlocksIn(keys); len(blocks) > 0 {
			cuts = cuts.Union(extent.Ranges{part.KeysOf(blocks)})
		}
	}
	var raw []byte
	return s.Rewrite(ctx, p.Day, []*Part{p}, cuts, func(i int, w *part.Writer) error {
		w.AddTenants(r.Footer().Tenants)
		for run := range part.Runs(r.Footer().BlocksIn(cuts[i])) {
			raw = slices.Grow(raw[:0], int(part.Bytes(run)))[:part.Bytes(run)]
			if err := r.ReadRaw(run, raw); err != nil {
				return err
			}
			if err := w.AddBlocks(run, raw); err != nil {
				return err
			}
		}
		return nil
	})
}
