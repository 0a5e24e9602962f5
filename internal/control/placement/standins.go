package placement

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// relieveStandIn is moveBack for a stand-in that does not work, which cannot wait.
func (p *planner) relieveStandIn(s *shard, seat int) {
	if !s.members[seat].Works() {
		p.moveBack(s, seat)
	}
}

// A seat that a node has failed to take back is offered again only while fewer than retriesAtOnce are moving
// to it. Whatever held it up would hold up all of them, and each such shard has no member to spare meanwhile.
const retriesAtOnce = 2

// moveAllBack returns seats to one node after another. A node is ready once it has them all, so a zone's clients come back gradually too.
func (p *planner) moveAllBack() {
	type place struct {
		*shard
		seat int
	}
	kept := map[quorum.NodeID][]place{}
	for _, s := range p.shards {
		for seat, m := range s.Members {
			if m.For != "" {
				kept[m.For] = append(kept[m.For], place{s, seat})
			}
		}
	}
	for _, owner := range p.nodes {
		if owner.Returned && owner.BackFor.Seconds() < p.pace.strain*returnLead.Seconds()-paceBurst.Seconds() {
			p.pace.held = p.pace.held || owner.Live && len(kept[owner.ID]) > 0
			continue
		}
		var retries []place
		for _, at := range kept[owner.ID] {
			if at.Failed == owner.ID {
				retries = append(retries, at)
			} else {
				p.moveBack(at.shard, at.seat)
			}
		}
		slices.SortStableFunc(retries, func(a, b place) int { return cmp.Compare(b.Age, a.Age) })
		for _, at := range retries {
			if owner.joins < retriesAtOnce {
				p.moveBack(at.shard, at.seat)
			}
		}
	}
}

// moveBack returns a seat to the node that it was kept for, unless that stands in for another member.
func (p *planner) moveBack(s *shard, seat int) {
	owner := p.byID[s.Members[seat].For]
	if owner == nil || !owner.Works() || owner.Draining || s.Member(owner.ID) != nil {
		return
	}
	if seat = p.seatFor(s, seat, owner); seat >= 0 && p.mayLeave(s, seat) && (!s.members[seat].Works() || (p.hasRoom(1) && p.mayRush(s, seat))) {
		p.beginPaced(s, seat, owner, s.Members[seat].For, "the member is back", returnSpread)
	}
}

// seatFor returns the seat that an awaited node should take, or -1. That is the one kept for it, unless it would
// spread the shard better in the place of another stand-in. The two stand-ins then trade the nodes that they await.
func (p *planner) seatFor(s *shard, kept int, owner *node) int {
	best := -1
	gain := func(seat int) int { return s.crowd(seat, s.members[seat].Site()) - s.crowd(seat, owner.Site()) }
	if p.allows(s, kept, owner) {
		if best = kept; !s.members[kept].Works() {
			return best
		}
	}
	for seat, m := range s.Members {
		if m.For != "" && (best < 0 || gain(seat) > gain(best)) && p.allows(s, seat, owner) {
			best = seat
		}
	}
	return best
}

// spreadStandIns moves each stand-in that crowds its shard, if a node would crowd it less. That node must have been
// back for a while, or the first of a zone to return would be given the seats of all the others.
func (p *planner) spreadStandIns() {
	steady := func(n *node) bool { return !n.Unsteady && (!n.Returned || n.BackFor >= p.StandInAfter) }
	for _, s := range p.shards {
		for seat, m := range s.Members {
			if m.For == "" || p.byID[m.For].Works() && p.seatFor(s, seat, p.byID[m.For]) >= 0 {
				continue
			}
			crowd := s.crowd(seat, s.members[seat].Site())
			better := func(site quorum.Site) bool { return s.crowd(seat, site) < crowd }
			if crowd == 0 || !slices.ContainsFunc(p.working.sites, better) || !p.mayLeave(s, seat) || !p.hasRoom(1) {
				continue
			}
			to := p.standIn(s, seat, func(n *node) bool {
				retries := n.ID == s.Failed && n.joins < retriesAtOnce
				return better(n.Site()) && steady(n) && (retries || !p.isUnfit(s, n))
			})
			if to != nil {
				if !p.mayRush(s, seat) {
					return
				}
				p.beginPaced(s, seat, to, m.For, "the stand-in shares a zone", returnSpread)
			}
		}
	}
}

// standIn returns the eligible node that should take a seat whose member cannot stay, or nil. Its place matters most.
func (p *planner) standIn(s *shard, seat int, eligible func(*node) bool) (best *node) {
	least := p.working.LeastCrowd(func(site quorum.Site) int { return s.crowd(seat, site) })
	for _, able := range [...]func(*node) bool{
		// A node that another seat is kept for already has the older rows.
		func(n *node) bool { return s.Awaits(n.ID) && n.accepts(s, 0, 0) },
		// Room for the older rows is better, but a shard is safer with any third member than with none.
		func(n *node) bool { return n.accepts(s, s.Bytes, standsInAbove) },
		func(n *node) bool { return n.accepts(s, 0, standsInAbove) },
		func(n *node) bool { return n.couldTake(s, 0, standsInAbove) },
	} {
		improves := func(n *node) bool {
			return best == nil || !p.isUnfit(s, n) && (p.isUnfit(s, best) || s.crowd(seat, n.Site()) < s.crowd(seat, best.Site()))
		}
		best = cmp.Or(p.bestFor(s, seat, func(n *node) bool { return able(n) && improves(n) && eligible(n) }), best)
		if best != nil && !p.isUnfit(s, best) && s.crowd(seat, best.Site()) <= least {
			break
		}
	}
	return best
}

// cover finds another node for the seat of a member that is quiet, evicted or forgotten.
func (p *planner) cover(s *shard, seat int) {
	away := s.members[seat]
	gone := away.Quiet >= p.patience(away) || away.Forgotten || p.cannotWait(s, away)
	if (!gone && !away.Evicted) || (!gone && p.waitsItsTurn(s, away)) || !p.mayLeave(s, seat) || !p.mayRush(s, seat) {
		return
	}
	standsFor, why := s.Members[seat].For, "the member is quiet"
	if !gone {
		why = "the member cannot do its work"
	}
	if away.Forgotten {
		why = "the member is forgotten"
	} else if standsFor == "" {
		standsFor = away.ID
	}
	// A slow stand-in is better than no member, but no better than a slow one.
	if to := p.standIn(s, seat, func(n *node) bool { return n.Well() || gone || !away.Health.Works() }); to != nil {
		p.beginPaced(s, seat, to, standsFor, why, standInSpread)
	}
}

// keep ends the wait for a member that stays away, stays evicted, has lost its rows or is being drained. The stand-in then fills the seat.
// Under the brake the wait goes on, so that a zone that returns has its seats back and fetches only what it missed.
func (p *planner) keep(s *shard, seat int) {
	owner := p.byID[s.Members[seat].For]
	if owner == nil {
		return
	}
	step := Step{Action: Keep, Move: quorum.Move{Leaving: owner.ID, Joining: s.Members[seat].Node}, Why: "the member is not coming back"}
	if gone := (owner.IsGivenUp(p.Policy) || owner.IsEmptyHanded(p.Policy)) && !p.braked; gone || owner.EvictedFor >= p.ReplaceAfter || owner.Draining {
		p.add(s, step)
	} else if owner.Works() && p.seatFor(s, seat, owner) < 0 && p.lastingCrowd(s, seat, owner.Site()) > p.lastingCrowd(s, seat, s.members[seat].Site()) {
		step.Why = "the member would share a zone"
		p.add(s, step)
	}
}
