package shelving

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// tolerance is how far a node's bytes may be from its share before any move for balance.
	tolerance = 0.05
	// mergedUpTo, times the fair size, is the most that a set may have after taking in another.
	mergedUpTo = 1.4
)

// groups returns the nodes that are compared with each other.
func (p *planner) groups() (groups [quorum.Replicas][]*node) {
	for _, n := range p.nodes {
		if n.Works() && n.Serves() {
			group := p.zones.Group(n.Zone)
			groups[group] = append(groups[group], n)
		}
	}
	return groups
}

// apportion gives each node its share of its group's bytes, in proportion to its disk.
// What a draining node has is shared out too. One that is briefly away still counts, so that a restart moves nothing.
func (p *planner) apportion() {
	var load, size [quorum.Replicas]float64
	for _, n := range p.nodes {
		if group := p.zones.Group(n.Zone); n.Serves() && (n.Works() || (!n.standing.Gone && !n.standing.Failed)) {
			load[group], size[group] = load[group]+float64(n.load), size[group]+n.size
		} else if n.Draining {
			load[group] += float64(n.load)
		}
	}
	for group, nodes := range p.groups() {
		for _, n := range nodes {
			n.share = int64(load[group] * n.size / size[group])
		}
	}
}

// band returns how far from its share a node may be. It is at least a shelf, since no move is finer.
func (p *planner) band(n *node) int64 { return max(int64(tolerance*float64(n.share)), p.Limit) }

func (p *planner) isLow(n *node) bool  { return n.load < n.share-p.band(n) }
func (p *planner) isHigh(n *node) bool { return n.load > n.share+p.band(n) }

// balance fills the disks of each group in proportion to their size. A move changes one keeper, never
// leaves the taker fuller than the giver, and is made only if one is outside its band. So it comes to rest.
func (p *planner) balance() {
	for _, group := range p.groups() {
		if p.used > p.budget && slices.ContainsFunc(group, p.isLow) {
			p.restore(group)
		}
		p.level(group)
	}
}

// restore gives the nodes that are low the sets which a rebuild has scattered: those with two keepers in common.
func (p *planner) restore(group []*node) {
	low := slices.DeleteFunc(slices.Clone(group), func(n *node) bool { return !p.isLow(n) })
	for _, family := range p.families(group) {
		low = slices.DeleteFunc(low, func(n *node) bool { return !p.isLow(n) || !p.welcomes(n, 0) })
		if len(low) == 0 || p.used <= p.budget || p.full() {
			return
		}
		to := slices.MinFunc(low, byFill)
		var bytes int64
		var taken []offer
		for _, o := range family {
			merged := p.bytesOf(o.keepers.with(o.place(), to)) + bytes + o.bytes
			if o.calm() && merged <= p.times(mergedUpTo) && p.mayShift(o, to) && o.bytes <= p.spare(o.from, to)-bytes {
				taken, bytes = append(taken, o), bytes+o.bytes
			}
		}
		if len(taken) > 1 && to.hasRoom(bytes) {
			for _, o := range taken {
				p.shift(slices.Clone(o.shelves), o.from, to, "the sets are scattered")
			}
		}
	}
}

// offer is one keeper's place in a set.
type offer struct {
	*set
	from *node
}

func (o offer) place() int { return slices.Index(o.keepers[:], o.from) }

// families returns the group's places in sets that have their other two keepers in common. Each family
// has its smallest set first, and the families that would save most sets for their bytes come first.
func (p *planner) families(group []*node) [][]offer {
	byPair := map[setName][]offer{}
	for _, n := range group {
		for _, s := range n.sets {
			o := offer{s, n}
			pair := s.keepers.with(o.place(), nil).name()
			byPair[pair] = append(byPair[pair], o)
		}
	}
	maps.DeleteFunc(byPair, func(_ setName, family []offer) bool { return len(family) < 2 })
	var families [][]offer
	for _, pair := range slices.SortedFunc(maps.Keys(byPair), func(a, b setName) int { return slices.Compare(a[:], b[:]) }) {
		slices.SortStableFunc(byPair[pair], func(a, b offer) int { return cmp.Compare(a.bytes, b.bytes) })
		families = append(families, byPair[pair])
	}
	slices.SortStableFunc(families, func(a, b []offer) int { return cmp.Compare(a[0].bytes+a[1].bytes, b[0].bytes+b[1].bytes) })
	return families
}

func byFill(a, b *node) int { return cmp.Compare(a.fill(0), b.fill(0)) }

// level moves shelves from the fullest nodes to the emptiest, while either is outside its band.
func (p *planner) level(group []*node) {
	// maxGivers bounds the search for one move.
	const maxGivers = 16
	takers := slices.Clone(group)
	for !p.full() {
		takers = slices.DeleteFunc(takers, func(n *node) bool { return n.load >= n.share || !p.welcomes(n, 0) })
		if len(takers) == 0 {
			return
		}
		to := slices.MinFunc(takers, byFill)
		givers := slices.DeleteFunc(slices.Clone(group), func(n *node) bool {
			return n.load <= n.share || n.mending || (!p.isHigh(n) && !p.isLow(to))
		})
		slices.SortStableFunc(givers, func(a, b *node) int { return byFill(b, a) })
		if !slices.ContainsFunc(givers[:min(len(givers), maxGivers)], func(from *node) bool { return p.give(from, to) }) {
			takers = slices.DeleteFunc(takers, func(n *node) bool { return n == to })
		}
	}
}

// spare returns the most bytes that may go from one node to another, and leave both no further than their bands.
func (p *planner) spare(from, to *node) int64 {
	level := (from.fill(0) - to.fill(0)) / (1/from.size + 1/to.size)
	return min(int64(level), from.load-from.share+p.band(from), to.share-to.load+p.band(to))
}

// give moves some of one set from a node to another, and reports whether it could.
// It prefers a set that will not stray, then one whose other keepers are not yet the taker's partners, and then a large one.
func (p *planner) give(from, to *node) bool {
	partners := p.partners(to)
	repeats := func(s *set) (count int) {
		for _, n := range s.keepers {
			if n != nil && n != from {
				count += partners[n.index]
			}
		}
		return count
	}
	strays := func(s *set) int { return p.strays(s.keepers.with(offer{s, from}.place(), to)) }
	sets := slices.SortedStableFunc(slices.Values(from.sets), func(a, b *set) int {
		return cmp.Or(strays(a)-strays(b), repeats(a)-repeats(b), cmp.Compare(b.bytes, a.bytes))
	})
	for _, s := range sets {
		if portion := p.portion(offer{s, from}, to); len(portion) > 0 {
			p.shift(portion, from, to, "the disks are unevenly full")
			return true
		}
	}
	return false
}

// portion returns the shelves of a set that may go to a node. To take only some makes one set more,
// unless the node has one with the same partners. While there are too few, a large set is halved for that.
func (p *planner) portion(o offer, to *node) (shelves []*shelf) {
	if o.bytes == 0 || !p.mayShift(o, to) {
		return nil
	}
	target := o.keepers.with(o.place(), to)
	most := min(p.spare(o.from, to), to.Room()-to.incoming-to.SeatBytes)
	if existing := p.bytesOf(target); existing > 0 {
		most = min(most, p.times(mergedUpTo)-existing)
	}
	if p.used < p.budget && o.bytes > p.times(trimTo) {
		most = min(most, o.bytes*2/3)
	}
	if o.bytes <= most && o.calm() {
		return slices.Clone(o.shelves)
	}
	if p.used >= p.budget && p.byName[target.name()] == nil {
		return nil
	}
	for _, s := range o.shelves {
		if s.calm() && s.bytes > 0 && s.bytes <= most {
			shelves, most = append(shelves, s), most-s.bytes
		}
	}
	return shelves
}

// mayShift reports whether a node may take a place in a set, and leave it in as many zones.
func (p *planner) mayShift(o offer, to *node) bool { return p.isAsApart(o.keepers, o.place(), to) }

func (p *planner) shift(shelves []*shelf, from, to *node, why string) {
	for _, s := range shelves {
		p.move(s, s.keepers.with(slices.Index(s.keepers[:], from), to), why)
	}
}
