package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// runCheckpointer writes the large checkpoints of the index, beside its edits and at the pace of a flush.
func (s *Store) runCheckpointer(ctx context.Context) {
	editing := func() (release func()) {
		unlock, end := hold(s.editing), s.beginChange()
		return func() { end(); unlock() }
	}
	for ctx.Err() == nil && s.rt.Wait(ctx, s.wakeCheckpointer, sched.Forever) {
		if err := s.index.WriteCheckpoint(s.cfg.Budget.For(ctx, pace.Flush), editing); err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("a checkpoint of the index failed, and will be tried again", "err", err)
		}
	}
}
