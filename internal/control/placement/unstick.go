package placement

import "slices"

// minTrade is the least that a trade must lighten a node.
const minTrade = 0.03

// unstick helps the nodes that are too heavy although no move helps them: by trading a shard for
// a lighter one if it can, and otherwise by splitting one. That may help others too, so it splits no more.
func unstick(levellers []*leveller) {
	var traded bool
	for _, l := range levellers {
		for _, n := range l.group {
			traded = (l.isStuck(n) && l.hasRoom(balanceShare) && l.trade(n)) || traded
		}
	}
	for _, l := range levellers {
		if traded || slices.ContainsFunc(l.group, func(n *node) bool { return l.isStuck(n) && l.breakUp(n) }) {
			return
		}
	}
}

// isStuck reports whether nothing but the size of its shards keeps n over the tolerance. A slight load does not count.
func (l *leveller) isStuck(n *node) bool {
	return l.excess(n).most() > tolerance && l.mean.times(l.by).most() >= 1-tolerance && l.sureOf(n) &&
		!slices.ContainsFunc(n.seats, func(s *shard) bool { return !l.calm(s) || s.hasStandIn() }) &&
		!slices.ContainsFunc(l.group, func(o *node) bool { return o.Cramped() || o.fills >= maxFills })
}

// trade plans the exchange of two seats that lowers the sum of squared loads most, and reports whether there was one.
func (l *leveller) trade(n *node) bool {
	var (
		given, taken *shard
		with         *node
		bestGain     float64
	)
	excess, why := l.excess(n), whyUneven
	for _, partner := range l.partners(n, true) {
		for _, out := range n.seats {
			for _, in := range partner.seats {
				w := out.weight.minus(in.weight).times(l.by)
				if g := gain(w, n, partner, 2); g > bestGain && excess.minus(w).most() <= excess.most()-minTrade &&
					l.mayShift(out, n, partner, why) && l.mayShift(in, partner, n, why) {
					given, taken, with, bestGain = out, in, partner, g
				}
			}
		}
	}
	if with != nil {
		l.shiftTo(given, n, with, why)
		l.shiftTo(taken, with, n, why)
	}
	return with != nil
}

// breakUp halves the shard that adds most to a node's excess, and reports whether there was one to halve.
func (l *leveller) breakUp(n *node) bool {
	var worst *shard
	excess := l.excess(n)
	for _, s := range n.seats {
		if l.mayHalve(s) && (worst == nil || s.weight.dot(excess) > worst.weight.dot(excess)) {
			worst = s
		}
	}
	return worst != nil && l.halve(worst)
}
