package query

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// recordedGaps returns the record's doubts and accepted losses that touch the selection.
func (s *shardRead) recordedGaps(heard answers) (gaps []Gap) {
	for _, doubt := range s.rec.Doubts {
		for _, p := range doubt.Covers() {
			if s.sel.MinTime <= p.MaxTime && p.MinTime <= s.sel.MaxTime {
				cause := fmt.Sprintf("the last writes on %s are in doubt (%s); see `stemma holes`", joinNodes(doubt.Nodes), doubt.Cause)
				gaps = append(gaps, Gap{Shard: s.rec.Keys, MinTime: max(s.sel.MinTime, p.MinTime), MaxTime: min(s.sel.MaxTime, p.MaxTime), Cause: cause})
			}
		}
	}
	for _, loss := range s.rec.Losses {
		for _, p := range loss.Warns() {
			switch {
			case !s.sel.Overlaps(p.MinTime, p.MaxTime):
			case loss.IsMark():
				gaps = append(gaps, s.markedGaps(loss)...)
			case loss.Extent.IsEmpty() || !s.lostWrites(loss, heard).IsEmpty():
				gaps = append(gaps, Gap{
					Shard: s.rec.Keys, MinTime: p.MinTime, MaxTime: p.MaxTime,
					// The reason is left out: it may be about another tenant of the shard.
					Cause: "an operator accepted their loss; see `stemma holes`", Accepted: true,
				})
			}
		}
	}
	return gaps
}

// lostWrites returns those of a loss that may have selected rows.
func (s *shardRead) lostWrites(loss quorum.Loss, heard answers) extent.Extent {
	writes := loss.Extent
	if loss.IsLasting() { // no expiry ends its mark, so the return of the writes does
		writes = loss.Standing()
	}
	return writes.ClipTo(s.keys).Subtract(heard.unrelated().On(loss.Day))
}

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
