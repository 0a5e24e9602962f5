package shelving

import (
	"cmp"
	"slices"
)

// spread leaves a wide gap, so that a fleet which grows copies no more than it must. But over the months, sets drift
// to the top of it, and replaced nodes get the same partners twice. A fleet with nothing else to move mends that.

const (
	// tidyTo, times the fair size, is what each set's strain is then trimmed to.
	tidyTo = 1.2
	// tidyChoices is how many of the fleet's emptiest sets are tried for a shelf.
	tidyChoices = 256
)

const whyStrained = "the set is strained"

// tidy relieves the strained sets, the worst first. No move takes a node out of its band, so balance has nothing to undo.
func (p *planner) tidy() {
	bySize, strains := p.bySize(), make(map[*set]int64, len(p.sets))
	for _, s := range bySize {
		strains[s] = p.strain(s.keepers, 0)
	}
	for _, from := range slices.SortedStableFunc(slices.Values(bySize), func(a, b *set) int { return cmp.Compare(strains[b], strains[a]) }) {
		if strains[from] <= p.times(tidyTo) {
			return
		}
		if !p.full() && from.calm() && p.strain(from.keepers, 0) > p.times(tidyTo) && p.part(from) {
			continue
		}
		for _, s := range slices.Backward(slices.Clone(from.shelves)) {
			if p.full() || p.strain(from.keepers, 0) <= p.times(tidyTo) {
				break
			}
			if !s.calm() || s.bytes == 0 {
				continue
			}
			if to := p.tidier(s, bySize[:min(len(bySize), tidyChoices)]); to != nil {
				p.move(s, to.keepers, whyStrained)
			}
		}
	}
}

// part has a keeper that shares another set with one of its partners swap places with a node of its zone, and reports
// whether it could. Neither then has a partner twice in its new set, and the fleet has as many sets as before.
func (p *planner) part(from *set) bool {
	for place, n := range from.keepers {
		a, b := from.keepers[(place+1)%len(from.keepers)], from.keepers[(place+2)%len(from.keepers)]
		own := p.partners(n)
		if own[a.index] < 2 && own[b.index] < 2 {
			continue
		}
		theirs := p.partners(a, b)
		for _, other := range p.nodes {
			if other.Zone != n.Zone || theirs[other.index] > 0 {
				continue
			}
			for _, with := range other.sets {
				known := func(o *node) bool { return o == nil || o != other && own[o.index] > 0 }
				if !slices.ContainsFunc(with.keepers[:], known) && p.swap(offer{from, n}, offer{with, other}, whyStrained) {
					return true
				}
			}
		}
	}
	return false
}

// swap has two nodes trade their places in two sets, and reports whether they could. They do not if more sets would then stray.
func (p *planner) swap(a, b offer, why string) bool {
	if p.strays(a.keepers.with(a.place(), b.from))+p.strays(b.keepers.with(b.place(), a.from)) > p.strays(a.keepers)+p.strays(b.keepers) ||
		!p.maySwap(a.from, a.set, b.from, b.set) || !p.maySwap(b.from, b.set, a.from, a.set) {
		return false
	}
	p.shift(slices.Clone(b.shelves), b.from, a.from, why)
	p.shift(slices.Clone(a.shelves), a.from, b.from, why)
	return true
}

// maySwap reports whether a node can leave one set for another node's place in a second, and stay in its band.
func (p *planner) maySwap(n *node, leaves *set, other *node, joins *set) bool {
	load := n.load - leaves.bytes + joins.bytes
	return max(load-n.share, n.share-load) <= p.band(n) && joins.calm() && p.welcomes(n, joins.bytes) && p.mayShift(offer{joins, other}, n)
}

// tidier returns the emptiest set that may take a shelf, or nil. It looks first among those of the shelf's keepers,
// which saves a copy, and is all that a keeper at the bottom of its band allows.
func (p *planner) tidier(s *shelf, emptiest []*set) (best *set) {
	for _, sets := range [][]*set{slices.Concat(s.keepers[0].sets, s.keepers[1].sets, s.keepers[2].sets), emptiest} {
		for _, to := range sets {
			if len(to.shelves) > 0 && (best == nil || to.bytes < best.bytes) && to.bytes+s.bytes <= p.times(tidyTo) &&
				p.keepsBands(s, to.keepers) && p.takes(to.keepers, s, tidyTo) {
				best = to
			}
		}
		if best != nil {
			break
		}
	}
	return best
}

// keepsBands reports whether a shelf can change its keepers, and leave none of them further from its share than balance allows.
func (p *planner) keepsBands(s *shelf, to trio) bool {
	return !slices.ContainsFunc(s.keepers[:], func(n *node) bool { return !to.has(n) && n.load-s.bytes < n.share-p.band(n) }) &&
		!slices.ContainsFunc(to[:], func(n *node) bool { return n == nil || !s.keepers.has(n) && n.load+s.bytes > n.share+p.band(n) })
}
