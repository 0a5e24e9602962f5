package repair

import (
	"context"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
)

// maxMissedLate is the most late writes that a member takes from a partner's log. More, as of a backfill, are left to the keepers.
const maxMissedLate = 64

// fetchMissedLate copies the few late writes that a partner has logged and this node has never heard of, as if their calls had
// come late. The keepers would take seconds to make the third copy, so over a lossy link some rows would always lack it.
// A member knows all that it has handed over, so nothing is fetched back (rule H3).
func (r *Repairer) fetchMissedLate(ctx context.Context, holdings []*holding) {
	var wants []fetch.Want
	var writes int64
	for _, h := range holdings {
		if h == nil || !h.proven || !r.view.Proven(h.record) || !r.bothKnowAll(h) {
			continue
		}
		inFlight := sync.OnceValue(func() extent.IDs { return h.inFlight.Union(r.sending(h.record)) })
		arriving := sync.OnceValue(func() extent.ByDay { return r.cfg.Fetcher.Arriving(h.record.Keys) }) // it may be a keeper too
		for _, c := range h.differing {
			if c.Day >= h.open {
				continue
			}
			known := r.store.Known(h.record.Keys, c.Day, c.Day).On(c.Day)
			missed := c.Known.Extent.Subtract(known)
			if missed.IsEmpty() {
				continue
			}
			if missed = missed.WithoutIDs(inFlight()).Subtract(arriving().On(c.Day)); !missed.IsEmpty() {
				wants = append(wants, fetch.Want{Day: c.Day, Extent: missed, Within: h.record.Keys, Holders: []quorum.NodeID{h.node}})
			}
			if writes += missed.IDs().Count(); writes > maxMissedLate {
				return
			}
		}
	}
	if writes == 0 {
		return
	}
	ctx, cancel := r.rt.WithTimeout(ctx, undecidedPatience)
	defer cancel()
	_ = r.cfg.Fetcher.CopyLogged(ctx, wants) // the keepers have been told too
}

// bothKnowAll reports whether this node and the holder are members that have inherited the closed days.
func (r *Repairer) bothKnowAll(h *holding) bool {
	return knowsAll(h.record, h.node) && knowsAll(h.record, r.view.Self())
}
