package placement

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// While any node is further than tolerance from its group's mean, all that are further than
	// tidyAbove are brought within goal. Otherwise they are left where every ripple moves a seat.
	tolerance, tidyAbove, goal = 0.15, 0.11, 0.09
	// swamped is the recent rate, in units of the mean node's, at which a node is relieved without delay.
	swamped = 2
	// flooded is the rate at which it goes before those of all zones, and may have as many moves as an eviction.
	flooded = 4
	// A shard is young if it has under youngBytes for each row a second, which is a minute or so of new series.
	youngBytes = 2 << 10
	// sureAfter, times Policy.Settle, is how long the pieces of a split are watched before their nodes count as uneven.
	sureAfter = 9
	// minProgress is the least that a move must bring an uneven node toward the mean.
	minProgress = 0.005
	// moveCost is what a move costs beside its size, in units of the mean node's.
	moveCost = 0.03
	// maxSearches bounds the uneven nodes that one plan tries to help.
	maxSearches = 200
	// maxPartners is how many of the most opposite nodes one search looks at.
	maxPartners = 24
)

// The reasons for a move for balance.
const (
	whySwamped = "the node is swamped"
	whyUneven  = "the load is uneven"
)

// balance relieves swamped nodes. If there is nothing to do for those, it evens out the rest.
func (p *planner) balance(f Fleet) {
	groups, moving := p.groups(), p.moving
	if p.serving <= coarserAbove { // a larger fleet has larger pieces instead
		p.pairTwins(len(slices.MinFunc(groups, func(a, b []*node) int { return len(a) - len(b) })))
	}
	p.relieve(groups, flooded, evictShare)
	p.relieve(groups, swamped, balanceShare)
	// Moves copy nothing during a rebuild, and would only time out.
	if p.moving > moving || f.Rebuilding || !f.Steady(p.Policy) {
		return
	}
	var levellers []*leveller
	for _, nodes := range groups {
		l := p.level(nodes, weight{bySteady: 1, bySeats: 1})
		beyond := func(limit float64) func(*node) bool {
			return func(n *node) bool { return l.excess(n).worst() > limit && l.sureOf(n) }
		}
		if slices.ContainsFunc(nodes, beyond(tolerance)) {
			l.even(whyUneven, balanceShare, beyond(tidyAbove))
		}
		levellers = append(levellers, l)
	}
	if p.moving+len(p.steps) == 0 {
		unstick(levellers)
	}
}

// relieve takes seats from the nodes whose recent rate is at least some level, in moves that may use 1/share of the window.
func (p *planner) relieve(groups [][]*node, level float64, share int) {
	for _, nodes := range groups {
		p.level(nodes, weight{byRecent: 1}).even(whySwamped, share, func(n *node) bool { return n.needsRelief(level) })
	}
}

// groups returns the nodes that are compared with each other.
func (p *planner) groups() [][]*node {
	groups := make([][]*node, quorum.Replicas)
	for _, n := range p.nodes {
		if n.Works() && n.Serves() {
			group := p.zones.Group(n.Zone)
			groups[group] = append(groups[group], n)
		}
	}
	return groups
}

// leveller evens out one group of nodes, in the parts of a weight that are set in by.
type leveller struct {
	*planner
	group    []*node
	by, mean weight
}

func (p *planner) level(group []*node, by weight) *leveller {
	l := &leveller{planner: p, group: group, by: by}
	for _, n := range group {
		for i := range l.mean {
			l.mean[i] += n.load[i] / float64(len(group))
		}
	}
	return l
}

func (l *leveller) excess(n *node) weight { return n.load.minus(l.mean).times(l.by) }

// sureOf reports whether all of n's rates have been measured over a few scrapes.
func (l *leveller) sureOf(n *node) bool {
	return !slices.ContainsFunc(n.seats, func(s *shard) bool { return s.Steady > 0 && s.Watched < sureAfter*l.Settle })
}

// even helps the nodes that need it, furthest from the mean first, one move at a time.
func (l *leveller) even(why string, share int, needsHelp func(*node) bool) {
	off := func(n *node) float64 { return l.excess(n).worst() }
	uneven := slices.DeleteFunc(slices.Clone(l.group), func(n *node) bool { return !needsHelp(n) })
	for range maxSearches {
		if len(uneven) == 0 || !l.hasRoom(share) {
			return
		}
		n := slices.MaxFunc(uneven, func(a, b *node) int { return cmp.Compare(off(a), off(b)) })
		if off(n) <= goal || !l.shedTwins(n, why) && !l.help(n, why) {
			uneven = slices.DeleteFunc(uneven, func(o *node) bool { return o == n })
		}
	}
}

// help plans a move to or from n, and reports whether there was one. It picks the one that lowers
// the sum of squared loads most for its size. The one that lowers it most outright is
// a large shard, whose giver then falls below the mean and has to be refilled.
func (l *leveller) help(n *node, why string) bool {
	excess := l.excess(n)
	gives := excess.most() == excess.worst()
	if !gives && n.fills >= maxFills {
		return false
	}
	// Hot shards that cannot move just now are soon cut, or can. Moving all the others meanwhile would only make the node busier.
	onlyHot := why == whySwamped && n.lastingLoad() < swamped*(1-n.Lack)
	var (
		best             *shard
		bestFrom, bestTo *node
		bestYield        float64
	)
	for _, partner := range l.partners(n, gives) {
		from, to := partner, n
		if gives {
			from, to = n, partner
		}
		for _, s := range from.seats {
			if onlyHot && !s.isHot() || l.congested && !s.swamps {
				continue
			}
			w := s.weight.times(l.by)
			yield := gain(w, from, to, s.leastGap()) / (s.weight[bySteady] + moveCost)
			if yield > bestYield && narrows(w, excess, gives) && s.twin == nil && l.mayShift(s, from, to, why) {
				best, bestFrom, bestTo, bestYield = s, from, to, yield
			}
		}
	}
	if best != nil {
		l.shiftTo(best, bestFrom, bestTo, why)
	}
	return best != nil
}

func (s *shard) isHot() bool { return s.weight[byRecent] >= halvedAbove }

// lastingLoad returns the recent rate of n's shards, less those that are leaving, and hot ones that may yet be cut.
func (n *node) lastingLoad() (load float64) {
	for _, s := range n.seats {
		if !s.planned && s.Move == nil && (!s.isHot() || s.Watched >= RecentSpan && !s.swamps && len(s.Former) == 0) {
			load += s.weight[byRecent]
		}
	}
	return load
}

func (p *planner) shiftTo(s *shard, from, to *node, why string) {
	seat := slices.Index(s.members[:], from)
	p.begin(s, seat, to, s.Members[seat].For, why)
}

// partners returns the nodes whose loads are most unlike n's. If they are to take seats, they have room to fill them.
func (l *leveller) partners(n *node, takers bool) []*node {
	excess := l.excess(n)
	partners := slices.DeleteFunc(slices.Clone(l.group), func(o *node) bool { return o == n || (takers && o.fills >= maxFills) })
	slices.SortStableFunc(partners, func(a, b *node) int { return cmp.Compare(a.load.dot(excess), b.load.dot(excess)) })
	return partners[:min(len(partners), maxPartners)]
}

// leastGap returns how many times its own weight two nodes must differ by for s to move. With less than two the difference
// turns around, which only leads to more moves. But two pieces of a tenant that swamps nodes must part, whatever else those have.
func (s *shard) leastGap() float64 {
	if s.swamps {
		return 1.5
	}
	return 2
}

// gain returns how much moving w lowers the sum of squared loads, or zero if the nodes differ by under leastGap times w.
func gain(w weight, from, to *node, leastGap float64) float64 {
	if gap := w.dot(from.load.minus(to.load)); gap >= leastGap*w.dot(w) {
		return gap - w.dot(w)
	}
	return 0
}

// narrows reports whether giving or taking w brings a node with the given excess closer to the mean.
func narrows(w, excess weight, gives bool) bool {
	after := excess.plus(w)
	if gives {
		after = excess.minus(w)
	}
	return after.length() <= excess.length()-minProgress
}

func (p *planner) mayShift(s *shard, from, to *node, why string) bool {
	if s.reuniting && why == whyUneven {
		return false
	}
	seat := slices.Index(s.members[:], from)
	if s.Members[seat].For != "" && why != whySwamped { // it will move again soon enough
		return false
	}
	// Writes need two members, so a swamped shard gains nothing until a second seat has moved, and its
	// members are too busy to fill the first. Those that leave keep their rows until all three have them.
	hurried := why == whySwamped && s.Bytes < youngBytes*s.Recent && len(s.Former) < quorum.Replicas && p.seated(s)
	return (hurried || p.whole(s)) && (why == whySwamped || s.Age >= p.Settle) && p.mayLeave(s, seat) && to.takes(s, s.Bytes) &&
		to.ID != s.Failed && !p.isAiling(to) && to.SwampedBy == nil && !to.Wiped && !to.Mending && !to.Refilling &&
		!slices.Contains(s.Former, to.ID) && p.isAsApart(s, seat, to)
}
