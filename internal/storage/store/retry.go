package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxOverdueReads is how many hung reads of a file keep RetryUnreadable from starting another.
const maxOverdueReads = 4

// RetryUnreadable reads again, now, the parts that the disk could not read and that had writes on keys other
// than those to ignore. It does the same for the log. What it can read is held again.
// The rechecker would do that too, but only after minutes. It returns when ctx ends, even if a read hangs.
func (s *Store) RetryUnreadable(ctx context.Context, keys extent.Range, ignore extent.ByDay) {
	parts := s.pinParts(func(p *Part) bool {
		return p.Quarantined && p.damage.Cause == Unreadable && !ignore.On(p.Day).Contains(p.whole().Subtract(p.Extent).Clip(keys))
	})
	defer s.unpinAll(parts)
	_ = sched.Each(s.rt, len(parts), suspectsAtOnce, func(i int) error {
		s.retryFile(ctx, parts[i].file)
		return nil
	})
	s.hurryRereader(ctx)
}

// retryFile verifies a file, and waits for that until ctx ends. The read is not cut off, since it would then count as failed.
func (s *Store) retryFile(ctx context.Context, f *file) {
	var skip, done, overdue bool
	if s.locked(func() { skip = f.overdue >= maxOverdueReads }); skip || ctx.Err() != nil {
		return
	}
	ended := sched.NewSignal()
	s.tasks.Go(func() {
		defer ended.Notify()
		_, _, _ = s.verifyFile(ctx, f) // one that still fails stays as it is
		s.locked(func() {
			if done = true; overdue {
				f.overdue--
			}
		})
	})
	s.rt.Wait(ctx, ended, sched.Forever)
	s.locked(func() {
		if overdue = !done; overdue {
			f.overdue++
		}
	})
}
