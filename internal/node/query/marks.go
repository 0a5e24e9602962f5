package query

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// markedGaps returns the gap that a restore's mark leaves in the selection, if any. It makes an answer partial, and refuses none.
func (s *shardRead) markedGaps(mark quorum.Loss) []Gap {
	u := mark.Unrestored
	if !s.sel.Overlaps(mark.MinTime, mark.MaxTime) || !u.Touches(rows.OwnerOf(s.sel.Tenant), s.keys) {
		return nil
	}
	cause := "the backup that was restored lacks them; see `stemma holes`"
	if u.Pending {
		cause = "they are being restored; see `stemma holes`"
	}
	return []Gap{{Shard: u.Keys.Intersect(s.keys).Hull(), MinTime: mark.MinTime, MaxTime: mark.MaxTime, Cause: cause, Accepted: true, Pending: u.Pending}}
}
