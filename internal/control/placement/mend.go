package placement

import (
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
