package census

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/member"
)

// When a whole site restarts with an empty control, any disk may be an old copy. If each node waited for all
// rows, one old disk or one dead node would leave none ready. So each waits for those that it may have lost itself.

// ownShare returns those of some writes that the node lacks, and would have had on a disk that is not old.
// Its disk has handed over the closed writes that it knew, unless it keeps them.
func (t *Taker) ownShare(writes extent.ByDay, c *Census, disk *member.Unchecked) extent.ByDay {
	self, pastDays := t.cfg.View.Self(), t.cfg.View.PastDays()
	var shards, shelves []extent.Range
	for _, r := range c.Table {
		if r.Involves(self) {
			shards = append(shards, r.Keys)
		}
	}
	for _, shelf := range t.cfg.View.MyShelves() {
		shelves = append(shelves, shelf.Keys)
	}
	taken := writes.ClipTo(extent.RangesOf(shards...))
	own := extent.UnionByDay(taken.Since(pastDays.Open), taken.Subtract(disk.Known), writes.Before(pastDays.Open).ClipTo(extent.RangesOf(shelves...)))
	return own.Subtract(t.cfg.Store.Held(extent.All, extent.MinDay, extent.MaxDay))
}
