package repair

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// beforeCut is the bit of Lacking for rows written before a partner fell silent.
	beforeCut = 1 << quorum.Replicas
)

// Stopped tells repair that peer has begun to miss this node's writes. The other
// members are told too, since they may coordinate nothing themselves.
func (r *Repairer) Stopped(peer quorum.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	silent := r.partners[peer]
	if silent == nil {
		return
	}
	silent.silence.Notify()
	silent.wake.Notify()
	for _, rec := range silent.shared {
		for _, n := range rec.Voters() {
			if p := r.partners[n]; p != nil && p != silent && !slices.Contains(p.untold.Silent, peer) {
				p.untold.Silent = append(p.untold.Silent, peer)
				p.wake.Notify()
			}
		}
	}
}

// cutOnSilence notes what is held when a partner begins to miss writes, so that merges keep it apart from the parts that the partner will fetch.
func (r *Repairer) cutOnSilence(p *partner) {
	var gap time.Duration
	for cutAt := time.Duration(-1); r.rt.Wait(p.life, p.silence, sched.Forever) && p.life.Err() == nil; {
		r.mu.Lock()
		answered := p.contact.answeredAt
		r.mu.Unlock()
		if answered < cutAt {
			continue // each member reports the same outage, and each cut is one more part to fetch
		}
		gap = nextCutGap(gap, r.rt.Uptime()-cutAt)
		cutAt = r.rt.Uptime()
		cut := r.openCells(extent.All)
		r.mu.Lock()
		p.cut = cut
		r.mu.Unlock()
		sched.Sleep(p.life, r.rt, gap)
	}
}

// Lacking sorts extents for the merge barrier. It has a bit for each seat whose
// member, or the node awaited for it, is not known to hold all of e. It is 0 if all do.
// On a closed day the keepers take the place of the members.
func (r *Repairer) Lacking(day extent.Day, e extent.Extent) uint32 {
	return r.lacking(day, e, func(seat quorum.Member) quorum.NodeID {
		if seat.For != "" {
			return seat.For
		}
		return seat.Node
	})
}

// everywhere reports whether the other members were last seen to hold all of e.
func (r *Repairer) everywhere(day extent.Day, e extent.Extent) bool {
	return r.lacking(day, e, func(seat quorum.Member) quorum.NodeID { return seat.Node }) == 0
}

func (r *Repairer) lacking(day extent.Day, e extent.Extent, holder func(quorum.Member) quorum.NodeID) (mask uint32) {
	if e.IsEmpty() {
		return 0
	}
	if r.view.PastDays().Closed(day) {
		return r.cfg.Keeper.Lacking(day, e)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rec := range r.view.Shards(e.Hull()) {
		clipped := e.Clip(rec.Keys)
		for i, seat := range rec.Members {
			p := r.partners[holder(seat)]
			if p == nil || clipped.IsEmpty() || !rec.Involves(r.view.Self()) {
				continue
			}
			if h := p.holdings[rec.Keys]; h != nil && store.CellOn(h.cells, day).Held.Contains(clipped) {
				continue
			}
			mask |= 1 << i
			if store.CellOn(p.cut, day).Held.Contains(clipped) {
				mask |= beforeCut
			}
		}
	}
	return mask
}

const (
	// The least time between two cuts for one partner grows by cutGapFactor with each, from firstCutGap
	// to lastCutGap. Each cut makes a part of every head, so a flapping link must cause few.
	firstCutGap, lastCutGap = 10 * time.Second, 10 * time.Minute
	cutGapFactor            = 8
	// steadyAfter is how long after a gap an outage must begin to be a new one, and not more of the same flapping.
	steadyAfter = 2 * time.Minute
)

// nextCutGap returns the gap that follows a cut, given the one before and the time since that cut.
func nextCutGap(last, sinceCut time.Duration) time.Duration {
	if last == 0 || sinceCut >= last+steadyAfter {
		return firstCutGap
	}
	return min(cutGapFactor*last, lastCutGap)
}
