package census

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Spares is the rows that a refilling node fetches although it does not own them: it may have had their third copy,
// and the owner that should make that up stays away. It deletes them like any former holder. It is a fetch.Wanter.
type Spares struct {
	store *store.Store
	wants atomic.Pointer[[]fetch.Want]
}

// Wants implements fetch.Wanter.
func (s *Spares) Wants(context.Context) (wants []fetch.Want) {
	if listed := s.wants.Load(); listed != nil {
		for _, w := range *listed {
			if w.Extent = w.Extent.Subtract(s.store.Held(w.Within, w.Day, w.Day).On(w.Day)); !w.Extent.IsEmpty() {
				wants = append(wants, w)
			}
		}
	}
	return wants
}

// Unsupplied implements fetch.Wanter. The next census names the holders anew.
func (s *Spares) Unsupplied(quorum.NodeID) {}

// Surveyed implements fetch.Wanter. Spares are looked for only after the first repairs.
func (s *Spares) Surveyed() bool { return true }

// wantSpares has those of some owed writes fetched for which a census has found no other taker.
// A copy counts only on a node that the records name as a holder.
func (t *Taker) wantSpares(c *Census, owed extent.ByDay) {
	self, pastDays := t.cfg.View.Self(), t.cfg.View.PastDays()
	var wants []fetch.Want
	want := func(writes extent.ByDay, within extent.Range, holders []quorum.NodeID) {
		if !slices.Contains(holders, self) {
			return
		}
		holders = slices.DeleteFunc(holders, func(n quorum.NodeID) bool { return n == self || !slices.Contains(c.present, n) })
		for _, d := range writes.Clip(within) {
			wants = append(wants, fetch.Want{Day: d.Day, Extent: d.Extent, Within: within, Urgency: fetch.TwoCopies, Holders: holders})
		}
	}
	for _, r := range c.Table {
		writes := c.unmetIn(r).Intersect(owed)
		if len(writes) == 0 {
			continue
		}
		if r.Member(self) == nil && !r.Awaits(self) { // or it wants them anyway
			want(writes.Since(pastDays.Open), r.Keys, r.Holders())
		}
		for _, p := range keep.Pieces(pastDays, r, extent.MinDay) {
			if !p.Shelf.Keeps(self) {
				want(writes.Before(pastDays.Open), p.Keys, p.Holders())
			}
		}
	}
	if t.Spares.wants.Store(&wants); len(wants) > 0 {
		t.cfg.Fetcher.Work().Notify()
	}
}

// unmetIn joins what the members of a shard say that no owner will copy.
func (c *Census) unmetIn(r *quorum.Record) (unmet extent.ByDay) {
	for _, m := range r.Members {
		if seat := c.Seat(m.Node, r); seat != nil {
			unmet = extent.UnionByDay(unmet, seat.Unmet)
		}
	}
	return unmet
}
