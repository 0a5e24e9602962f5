package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/quorum"
)

const (
	// tolerance is how far from its zone's mean a node may be before seats move. It is then
	// brought within goal, so that it does not cross the line again with the next ripple.
	tolerance, goal = 0.15, 0.07
	// A fleet that has less than this on each node is balanced as if it had this
	// much, so that differences too small to matter move nothing.
	slightBytes         = 4 << 20
	slightRowsPerSecond = 500
	// seatShare is how much the number of seats counts, beside bytes and rate.
	seatShare = 0.3
	// minGain is the least improvement worth a move, as a share of the square of the weight moved.
	minGain = 0.25
	// minProgress is the least that a move must bring an uneven node toward the mean.
	minProgress = 0.005
	// warmUp, times Policy.Settle, is how long rates must have been watched before they move anything.
	warmUp = 8
	// steadyWithin is how close the fleet's recent rate must be to its smoothed one, as a share of that.
	steadyWithin = 0.2
	// balanceShare: moves for balance may fill only 1/balanceShare of the window.
	balanceShare = 4
	// swamped is the rate, in units of the mean node's, at which a node is relieved before its shards are fully split.
	swamped = 5
	// maxSearches bounds the uneven nodes that one plan tries to help.
	maxSearches = 200
	// maxPartners is how many of the most opposite nodes one search looks at.
	maxPartners = 24
)

// The parts of a weight.
const (
	byBytes = iota
	byRate
	bySeats
)

// weight is a load, in units of the mean node's.
type weight [3]float64

func (w weight) plus(o weight) weight  { return weight{w[0] + o[0], w[1] + o[1], w[2] + o[2]} }
func (w weight) minus(o weight) weight { return weight{w[0] - o[0], w[1] - o[1], w[2] - o[2]} }
func (w weight) dot(o weight) float64  { return w[0]*o[0] + w[1]*o[1] + w[2]*o[2] }
func (w weight) worst() float64        { return max(math.Abs(w[0]), math.Abs(w[1]), math.Abs(w[2])) }

func (p *planner) weigh(s Shard, shards int) weight {
	perNode := quorum.Replicas / float64(max(p.serving, 1))
	return weight{
		byBytes: float64(s.Bytes) / max(float64(p.bytes)*perNode, slightBytes),
		byRate:  float64(s.RowsPerSecond) / max(float64(p.rate)*perNode, slightRowsPerSecond),
		bySeats: seatShare / (float64(shards) * perNode),
	}
}

// steady reports whether the rates say what the load will go on being. They do not
// while agents send a backlog or have just finished, or before they have been watched.
func (p *planner) steady(watched time.Duration) bool {
	slight := float64(p.rate*quorum.Replicas) <= tolerance*slightRowsPerSecond*float64(p.serving)
	return slight || (watched >= warmUp*p.Settle && math.Abs(float64(p.surge)) <= steadyWithin*float64(p.rate))
}

// isSwamped reports whether n has far too many rows coming, in shards that can be cut.
func (n *node) isSwamped() bool {
	rate := n.load[byRate]
	for _, s := range n.seats {
		if s.Middle == nil {
			rate -= s.weight[byRate]
		}
	}
	return n.Live && rate >= swamped
}

// balance evens out the helped nodes. With three zones each holds one whole copy, so
// nodes are compared within their zone; with any other number, with all.
func (p *planner) balance(helped func(*node) bool) {
	groups := make([][]*node, quorum.Replicas)
	for _, n := range p.nodes {
		if n.Live && !n.Draining && !n.Forgotten {
			group := 0
			if len(p.zones) == quorum.Replicas {
				group = slices.Index(p.zones, n.Zone)
			}
			groups[group] = append(groups[group], n)
		}
	}
	for _, group := range groups {
		p.balanceGroup(group, helped)
	}
}

// balanceGroup helps the nodes that are outside the tolerance, furthest first, one move at a time.
func (p *planner) balanceGroup(group []*node, helped func(*node) bool) {
	var mean weight
	for _, n := range group {
		for i := range mean {
			mean[i] += n.load[i] / float64(len(group))
		}
	}
	off := func(n *node) float64 { return n.load.minus(mean).worst() }
	uneven := slices.DeleteFunc(slices.Clone(group), func(n *node) bool { return off(n) <= tolerance || !helped(n) })
	for range maxSearches {
		if len(uneven) == 0 || p.moving >= p.window/balanceShare {
			return
		}
		n := slices.MaxFunc(uneven, func(a, b *node) int { return cmp.Compare(off(a), off(b)) })
		if off(n) <= goal || !p.help(n, group, mean) {
			uneven = slices.DeleteFunc(uneven, func(o *node) bool { return o == n })
		}
	}
}

// help plans the move to or from n that most lowers the sum of squared loads, and reports whether there was one.
func (p *planner) help(n *node, group []*node, mean weight) bool {
	excess := n.load.minus(mean)
	gives := slices.Max(excess[:]) == excess.worst()
	if !gives && n.fills >= maxFills {
		return false
	}
	partners := slices.DeleteFunc(slices.Clone(group), func(o *node) bool { return o == n || (gives && o.fills >= maxFills) })
	slices.SortStableFunc(partners, func(a, b *node) int { return cmp.Compare(a.load.dot(excess), b.load.dot(excess)) })
	var (
		best             *shard
		bestFrom, bestTo *node
		bestGain         float64
	)
	for _, partner := range partners[:min(len(partners), maxPartners)] {
		from, to := partner, n
		if gives {
			from, to = n, partner
		}
		for _, s := range from.seats {
			gain := s.weight.dot(from.load.minus(to.load).minus(s.weight))
			if gain > bestGain && gain >= minGain*s.weight.dot(s.weight) && p.mayShift(s, from, to) && narrows(s.weight, excess, gives) {
				best, bestFrom, bestTo, bestGain = s, from, to, gain
			}
		}
	}
	if best != nil {
		p.begin(best, slices.Index(best.members[:], bestFrom), bestTo, "", "the load is uneven")
	}
	return best != nil
}

// narrows reports whether giving or taking w brings a node with the given excess closer to the mean.
func narrows(w, excess weight, gives bool) bool {
	after := excess.plus(w)
	if gives {
		after = excess.minus(w)
	}
	return math.Sqrt(after.dot(after)) <= math.Sqrt(excess.dot(excess))-minProgress
}

func (p *planner) mayShift(s *shard, from, to *node) bool {
	// Pieces that move after every cut are copied many times, so that waits unless the node is swamped.
	if _, why := p.cut(s); why != "" && from.load[byRate] < swamped {
		return false
	}
	seat := slices.Index(s.members[:], from)
	return p.calm(s) && p.mayLeave(s, seat) && to.accepts(s, takesSeatsAbove) && to.ID != s.Failed &&
		!slices.Contains(s.Former, to.ID) && s.crowd(seat, to.Zone) <= s.crowd(seat, from.Zone)
}
