package etcd

import "time"

// stall follows a member's time without a quorum.
type stall struct {
	began time.Time
	// absent is how many processes the last canvass missed, and reconnected is when that number last fell.
	absent      int
	reconnected time.Time
}

// isLong notes a canvass, and reports whether the member should no longer expect to recover by itself.
// etcd does not time out its streams, so after a cut they stay silent until TCP retries, which can take as long as the cut did.
func (s *stall) isLong(now time.Time, all []standing) bool {
	absent := count(all, unreachable)
	if absent < s.absent {
		s.reconnected = now
	} else if absent > s.absent {
		s.reconnected = time.Time{}
	}
	s.absent = absent
	return now.Sub(s.began).Abs() > longStall || !s.reconnected.IsZero() && now.Sub(s.reconnected).Abs() > reconnectedStall
}
