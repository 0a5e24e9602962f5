package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Inherit durably merges the cells' Known into known, and mirrors it.
func (s *Store) Inherit(_ context.Context, cells []Cell) error {
	if !s.isRunning() {
		return ErrClosed
	}
	edit := new(index.Edit)
	s.locked(func() {
		for _, c := range cells {
			fresh := c.Known.Extent.Subtract(s.dayIfAny(c.Day).settle(extent.All).known.Extent)
			if c.Day >= s.horizon && !fresh.IsEmpty() {
				known := extent.Known{Extent: c.Known.Extent, Times: c.Known.Times.Only(fresh.IDs())}
				edit.Days = append(edit.Days, index.Day{Day: c.Day, Known: &known})
			}
		}
	})
	if len(edit.Days) == 0 {
		return s.publish(nil, func() {})
	}
	return s.edit(&pendingEdit{Edit: edit})
}

// Disown drops from known whatever of e is not held.
func (s *Store) Disown(_ context.Context, day extent.Day, e extent.Extent) error {
	if !s.isRunning() {
		return ErrClosed
	}
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	s.locked(func() {
		d := s.dayIfAny(day).settle(extent.All)
		if e = e.Intersect(d.known.Extent).Subtract(d.held); !e.IsEmpty() {
			edit.Days = []index.Day{s.forgetting(d, index.Day{}, e)}
		}
	})
	return s.shrinkKnown(&pendingEdit{Edit: edit})
}

// forgetting completes an edit that drops e from known. A start ignores any
// logged write that overlaps the tombstone, so the edit restates the rest of known.
func (s *Store) forgetting(d *day, edit index.Day, e extent.Extent) index.Day {
	known := d.known
	edit.Day, edit.Known, edit.Forget = d.number, &known, &e
	edit.Tombstones = []index.Tombstone{{Extent: e, Commit: s.lastCommit, Files: edit.Removed}}
	return edit
}

// shrinkKnown commits an edit that takes writes out of known, and then out of
// the mirror. A mirror that knows too much is safe, so the order does no harm.
func (s *Store) shrinkKnown(p *pendingEdit) error {
	if len(p.Days) == 0 && p.Horizon == nil {
		return nil
	}
	err := s.edit(p)
	defer hold(s.mirroring)()
	if p.Horizon != nil {
		s.mirror.Expire(*p.Horizon)
	}
	return errors.Join(err, s.mirror.Rewrite())
}

// Release gives up a former holder's copy: within keys, each cell's Known.Extent
// leaves known, and the parts lose the keys at which it covers them. Whatever
// else is held there stays, and so stays known.
func (s *Store) Release(ctx context.Context, keys extent.Range, upTo []Cell) error {
	if err := s.Flush(ctx, keys); err != nil {
		return err
	}
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	s.locked(func() {
		for _, c := range upTo {
			d, e := s.dayIfAny(c.Day).settle(extent.All), c.Known.Extent.Clip(keys)
			if d.known.Extent.Overlaps(e) {
				edit.Days = append(edit.Days, s.releasing(d, e))
			}
		}
	})
	return s.shrinkKnown(&pendingEdit{Edit: edit})
}

func (s *Store) releasing(d *day, e extent.Extent) index.Day {
	var edit index.Day
	var claims []lineage.Claim
	staying := []extent.Extent{d.unflushed()}
	for _, p := range d.parts {
		keep := p.whole().Subtract(e).Keys()
		entry := p.entry()
		entry.Extent = p.Extent.ClipTo(keep)
		staying = append(staying, entry.Extent)
		switch {
		case slices.Equal(keep, p.whole().Keys()):
		case len(keep) == 0:
			edit.Removed = append(edit.Removed, p.file.id)
		default:
			if p.Quarantined {
				entry.Damage = &index.Damage{Cause: p.damage.Cause, Whole: p.whole().ClipTo(keep)}
			}
			if !entry.Extent.Equal(p.Extent) {
				entry.ID = s.newID()
				claims = append(claims, s.claim(lineage.Release, []lineage.PartID{p.ID}, lineage.Output{Part: entry.ID, Keys: keep}))
			}
			edit.Parts = append(edit.Parts, entry)
		}
	}
	edit.Claims = index.EncodeClaims(claims...)
	return s.forgetting(d, edit, e.Subtract(extent.UnionAll(staying...)))
}

// Expire drops the days before horizon with their parts and claims, and makes
// later writes to them no-ops. It frees their space even if the disk is too full to record it.
func (s *Store) Expire(_ context.Context, horizon extent.Day) error {
	if !s.isRunning() {
		return ErrClosed
	}
	defer hold(s.shrinking)()
	edit := new(index.Edit)
	s.locked(func() {
		if horizon > s.horizon {
			edit.Horizon = &horizon
		}
	})
	return s.shrinkKnown(&pendingEdit{Edit: edit, insist: true, then: func() {
		s.recountHeads()
		s.wakeFlusher.Notify()
	}})
}
