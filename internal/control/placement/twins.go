package placement

import "slices"

// Each request of a tenant that has been cut has rows for all its pieces. Pieces on the same three nodes share their calls and
// commits, so neighbours move for balance two at a time. They remain two shards, and so get two stand-ins.

// twinsShare is the most that twins weigh together, as a share of the mean node's rate. It leaves their nodes many other seats.
// Under wholeShare they are what is left of a tenant that has shrunk, and balance needs them apart.
const twinsShare = 0.8

// pairTwins pairs the pieces of each tenant that share their nodes. It goes from the first on, so that every plan finds the same pairs.
// A node may have room for only one pair, so there must be no more than a zone has nodes.
func (p *planner) pairTwins(most int) {
	for i := 1; i < len(p.shards) && len(p.twins) < most; i++ {
		low, high := p.shards[i-1], p.shards[i]
		// Pieces are moved as soon as they are cut, before their nodes have reported any quantiles.
		if TenantStart(high.Keys.First) == high.Keys.First || min(low.weight[byRecent], high.weight[byRecent]) < heavyShare || !low.willSitWith(high) {
			continue
		}
		both := low.weight.plus(high.weight)
		if rate := max(both[bySteady], both[byRecent]); rate >= wholeShare && rate <= twinsShare && low.mayPair() && high.mayPair() {
			low.twin, high.twin, p.twins = high, low, append(p.twins, low)
		}
		i++
	}
}

// mayPair reports false for a shard that must be free to move, or whose last move failed and might hold up another's.
func (s *shard) mayPair() bool { return !s.swamps && s.Failed == "" }

// shedTwins plans the move of two twins from a node that would be too heavy with its twins alone, and reports
// whether there was one. Their taker may end above the mean, and then gives light shards away.
func (l *leveller) shedTwins(n *node, why string) bool {
	if l.congested || l.fits(l.twinLoad(n)) {
		return false
	}
	paired := slices.DeleteFunc(slices.Clone(l.twins), func(s *shard) bool { return !s.willSit(n) || !s.twin.willSit(n) })
	for _, to := range l.partners(n, true) {
		for _, s := range paired {
			both := s.weight.plus(s.twin.weight)
			if l.fits(l.twinLoad(to).plus(both)) && to.load.plus(both).minus(n.load).times(l.by).dot(both) < 0 &&
				l.mayShift(s, n, to, why) && l.mayShift(s.twin, n, to, why) {
				l.shiftTo(s, n, to, why)
				l.shiftTo(s.twin, n, to, why)
				return true
			}
		}
	}
	return false
}

// fits reports whether a node with no more than some load would be light enough.
func (l *leveller) fits(load weight) bool { return load.minus(l.mean).times(l.by).most() <= goal }

// twinLoad returns the weight of the twins that n will have once the moves have ended.
func (l *leveller) twinLoad(n *node) (sum weight) {
	for _, s := range l.twins {
		if s.willSit(n) && s.twin.willSit(n) {
			sum = sum.plus(s.weight).plus(s.twin.weight)
		}
	}
	return sum
}

func (s *shard) willSit(n *node) bool {
	return n == s.joining || n != s.leaving && slices.Contains(s.members[:], n)
}

// willSitWith reports whether two shards will have the same members once their moves have ended.
func (s *shard) willSitWith(other *shard) bool {
	return !slices.ContainsFunc(s.members[:], func(n *node) bool {
		if n == s.leaving {
			n = s.joining
		}
		return !other.willSit(n)
	})
}
