package placement

import (
	"math"
	"time"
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

// mayRush reports whether another seat may begin to move to a stand-in, or back from one.
func (p *planner) mayRush() bool {
	if p.rushing >= max(leastRush, len(p.nodes)/nodesPerRush)+int(p.arrivals) {
		p.pace.held = true
		return false
	}
	return p.pace.admits()
}
