package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// deadLeaverPatience multiplies MoveTimeout when abandoning would only bring back a member that is down, or keep one swamped.
const deadLeaverPatience = 3

// Many moves at once slow each other down, and abandoning them only repeats the work. So a move has
// another MoveTimeout for each movesPerTimeout under way, and goes on while others finish, up to maxTimeouts.
const movesPerTimeout, maxTimeouts = 64, 8

// mend plans what keeps a shard on three working members. The brakes do not stop it, for it copies nothing in bulk.
func (p *planner) mend(s *shard) {
	if s.Move != nil {
		if why := p.whyAbandon(s); why != "" {
			p.add(s, Step{Action: Abandon, Why: why})
		}
		return
	}
	for _, try := range [...]func(*shard, int){p.reseat, p.relieveStandIn, p.cover, p.keep} {
		for seat := range s.Members {
			if !s.planned {
				try(s, seat)
			}
		}
	}
}

func (p *planner) whyAbandon(s *shard) string {
	timeouts := 1 + p.moving/movesPerTimeout
	if p.stalled < p.MoveTimeout/3 {
		timeouts = maxTimeouts
	}
	// In such a rush, nodes that are only busy also beat late.
	grace := min(p.MoveTimeout/2, p.MoveTimeout*time.Duration(p.moving/movesPerTimeout)/maxTimeouts)
	// A swamped member beats late too, and takes seconds to let a joiner in. Only such moves will ever relieve it.
	leaver := p.byID[s.Move.Leaving]
	slowed := slices.ContainsFunc(s.members[:], func(n *node) bool { return n != leaver && n.isSwamped() })
	if slowed {
		grace = p.MoveTimeout
	}
	// Without both staying members the move cannot finish. Even an unwell leaver is then needed: it may have recovered.
	if leaver.Live && slices.ContainsFunc(s.members[:], func(n *node) bool { return !n.Live && n.Overdue >= grace }) {
		return "a staying member is down"
	}
	// One that cannot store the record cannot let the joiner in, and writes would wait for as long as the move does.
	if leaver.Live && !leaver.DiskFails && s.isHampered(leaver) {
		return "a staying member cannot work"
	}
	// Such a move will never finish, and it keeps another from beginning.
	if joiner := p.byID[s.Move.Joining]; !joiner.Live && joiner.Overdue >= p.MoveTimeout/2 {
		return "the joining node is down"
	}
	// The time that a swamped member is given must not be spent on one that has stopped, since writes wait meanwhile.
	stopped := func(n *node) bool { return n != leaver && !n.Committing && (s.Recent > 0 || n.isSwamped()) }
	if slowed && leaver.Live && leaver.Health.Works() && s.Age >= p.MoveTimeout && slices.ContainsFunc(s.members[:], stopped) {
		return "a staying member commits nothing"
	}
	if slowed || !leaver.Live || !leaver.Health.Works() {
		timeouts *= deadLeaverPatience
	}
	if s.Age >= p.MoveTimeout*time.Duration(min(timeouts, maxTimeouts)) {
		return tookTooLong
	}
	return ""
}

// isSwamped reports whether n is swamped now, whatever moves are under way.
func (n *node) isSwamped() bool {
	var recent float64
	for _, s := range n.seats {
		recent += s.weight[byRecent]
	}
	return recent >= swamped
}

func (p *planner) reseat(s *shard, seat int) {
	if !s.Members[seat].Forgotten {
		return
	}
	// A move needs two proven members. One that is merely unproven is excused, and then is one.
	stuck := slices.ContainsFunc(s.Members[:], func(m quorum.Member) bool { return m.Forgotten && m.Node != s.Members[seat].Node })
	if !stuck {
		return
	}
	if to := p.bestFor(s, seat, func(n *node) bool { return n.accepts(s, s.Bytes, standsInAbove) }); to != nil {
		p.shift(s, s.members[seat], to)
		p.add(s, Step{Action: Reseat, Move: quorum.Move{Leaving: s.Members[seat].Node, Joining: to.ID}, Why: "two members are forgotten"})
	}
}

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
	if owner := p.byID[s.Members[seat].For]; owner != nil && owner.Works() && !owner.Draining && p.mayLeave(s, seat) &&
		s.Member(owner.ID) == nil && (!s.members[seat].Works() || (p.hasRoom(1) && p.mayRush(s, seat))) {
		p.beginPaced(s, seat, owner, "", "the member is back", returnSpread)
	}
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
	// A node that another seat is kept for already has the older rows.
	to := p.bestFor(s, seat, func(n *node) bool { return s.Awaits(n.ID) && n.ID != s.Failed && n.accepts(s, 0, 0) })
	// Room for the older rows is better, but a shard is safer with any third member than with none.
	for _, bytes := range []int64{s.Bytes, 0} {
		if to == nil {
			to = p.bestFor(s, seat, func(n *node) bool { return n.accepts(s, bytes, standsInAbove) })
		}
	}
	if to == nil {
		to = p.bestFor(s, seat, func(n *node) bool { return n.couldTake(s, 0, standsInAbove) })
	}
	// A slow stand-in is better than no member, but no better than a slow one.
	if to != nil && (to.Well() || gone || !away.Health.Works()) {
		if to.ID == standsFor {
			standsFor = ""
		}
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
	if gone := (owner.IsGivenUp(p.Policy) || owner.IsEmptyHanded(p.Policy)) && !p.braked; gone || owner.EvictedFor >= p.ReplaceAfter || owner.Draining {
		p.add(s, Step{Action: Keep, Move: quorum.Move{Leaving: owner.ID, Joining: s.Members[seat].Node}, Why: "the member is not coming back"})
	}
}
