package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// RetryUnreadable reads again, now, the parts that the disk could not read and that had writes on keys other
// than those to ignore. It does the same for the log. What it can read is held again.
// The rechecker would do that too, but only after minutes.
func (s *Store) RetryUnreadable(ctx context.Context, keys extent.Range, ignore extent.ByDay) {
	parts := s.pinParts(func(p *Part) bool {
		return p.Quarantined && p.damage.Cause == Unreadable && !ignore.On(p.Day).Contains(p.whole().Subtract(p.Extent).Clip(keys))
	})
	defer s.unpinAll(parts)
	_ = sched.Each(s.rt, len(parts), suspectsAtOnce, func(i int) error {
		_, _, _ = s.verifyFile(ctx, parts[i].file) // one that still fails stays as it is
		return ctx.Err()
	})
	s.hurryRereader(ctx)
}
