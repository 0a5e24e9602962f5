package store

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// replayPatience is the longest that Snapshot waits for the log to be replayed.
// After that it leaves out the writes still missing, and its extents say so.
const replayPatience = 5 * time.Second

// Snapshot is the parts and heads of some days at one moment. Its parts are
// not deleted until Close.
type Snapshot struct {
	// Days is in order, and leaves out days with nothing to read.
	Days []DayView

	store  *Store
	pinned []*Part
}

// DayView is one day of a Snapshot. Parts and heads may overlap one another,
// and reach beyond the keys that were asked for.
type DayView struct {
	Day   extent.Day
	Parts []*Part
	Heads []HeadView
}

// HeadView is a head that holds at least Extent. It may gain rows later.
type HeadView struct {
	Keys   extent.Range
	Extent extent.Extent
	*head.Head
}

// Snapshot pins what is held in keys on the days from from to to. It waits
// for any of that which has yet to be replayed from the log.
func (s *Store) Snapshot(keys extent.Range, from, to extent.Day) *Snapshot {
	s.cfg.Budget.Queried()
	if !s.Replayed(keys, from, to) {
		ctx, cancel := s.rt.WithTimeout(s.cfg.Budget.For(context.Background(), pace.Blocking), replayPatience)
		s.endParking(keys, from, to)
		s.readsWaiting.Add(1)
		_ = s.awaitReplay(ctx, keys, from, to)
		s.readsWaiting.Add(-1)
		cancel()
	}
	return s.snapshot(keys, from, to, true)
}

// ReadsAwaitStart reports whether a Snapshot is waiting while the start replays the log.
func (s *Store) ReadsAwaitStart() (waiting bool) {
	if s.readsWaiting.Load() > 0 {
		s.locked(func() { waiting = s.replaying })
	}
	return waiting
}

// SnapshotParts is Snapshot without the heads. It neither waits for replay nor hurries it.
func (s *Store) SnapshotParts(keys extent.Range, from, to extent.Day) *Snapshot {
	return s.snapshot(keys, from, to, false)
}

func (s *Store) snapshot(keys extent.Range, from, to extent.Day, withHeads bool) *Snapshot {
	snapshot := &Snapshot{store: s}
	if !s.isBegun.Load() {
		return snapshot
	}
	for _, d := range s.shown(from, to) {
		shown, parts := s.pinChosen(d, func(v *dayView) []*Part {
			if withHeads {
				return v.withoutPieces(v.on(keys))
			}
			return v.on(keys)
		})
		view := DayView{Day: d.number, Parts: parts}
		for _, h := range shown.heads {
			if withHeads && h.keys.Overlaps(keys) {
				view.Heads = append(view.Heads, HeadView{h.keys, extent.Of(h.keys, *h.shown.Load()), h.Head})
			}
		}
		if len(view.Parts)+len(view.Heads) > 0 {
			snapshot.Days = append(snapshot.Days, view)
			snapshot.pinned = append(snapshot.pinned, view.Parts...)
		}
	}
	return snapshot
}

// Close lets go of the parts. It may be called more than once.
func (s *Snapshot) Close() {
	s.store.unpinAll(s.pinned)
	s.pinned = nil
}
