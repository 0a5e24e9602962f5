package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
)

// A zone that goes or returns has a seat of every shard to move. A fleet that is short of CPU finishes no more
// of those moves for having begun them all, and its clients wait behind them. So only as many are under way
// as it has lately finished in arrivalSpan, and a few more. While moves are quick, that doubles with each round of them.
const (
	arrivalSpan = time.Second
	// The few are leastRush, which is more than one node's seats, or one for every nodesPerRush nodes.
	leastRush, nodesPerRush = 32, 4
)

// FadeArrivals returns what is left of a Fleet.Arrivals after some time.
func FadeArrivals(arrivals float64, passed time.Duration) float64 {
	return arrivals * math.Exp(-passed.Seconds()/arrivalSpan.Seconds())
}

// mayRush reports whether a seat may begin to move to a stand-in, or back from one.
// Moves beside an unwell member take long however idle the fleet is, so they hold up only each other.
func (p *planner) mayRush(s *shard, seat int) bool {
	ahead := p.rushing
	if !s.drags(s.members[seat]) {
		ahead -= p.dragging
	}
	if ahead >= max(leastRush, p.members/nodesPerRush)+int(p.arrivals) {
		p.pace.held = true
		return false
	}
	return p.pace.admits()
}

func (p *planner) countRush(s *shard, leaver *node) {
	if p.rushing++; s.drags(leaver) {
		p.dragging++
	}
}

// drags reports whether a member that would stay in a move is slow, or cannot work.
func (s *shard) drags(leaver *node) bool {
	return s.isHampered(leaver) || slices.ContainsFunc(s.members[:], func(n *node) bool { return n != leaver && n.Health == health.Slow })
}

// isHampered reports whether a member that would stay in a move cannot work.
func (s *shard) isHampered(leaver *node) bool {
	return slices.ContainsFunc(s.members[:], func(n *node) bool { return n != leaver && n.Live && (n.DiskFails || !n.Health.Works()) })
}

// byUrgency puts the busiest shards first, since the most requests depend on them. Those whose
// last move was abandoned go last, or moves that fail for an unknown reason could keep the whole rush.
func byUrgency(a, b *shard) int {
	return cmp.Or(cmp.Compare(min(len(a.Failed), 1), min(len(b.Failed), 1)), cmp.Compare(b.Steady, a.Steady))
}
