package placement

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// maxSteps bounds one plan, and so one transaction. The rest waits for the next plan.
	maxSteps = MaxWindow
	// maxFills is how many seats a node may be filling before it is given no more by choice.
	maxFills = 12
	// A node that lacks writes in over 1/ailingShare of its seats is ailing.
	ailingShare = 4
)

// Plan returns the steps to take now, at most one for each shard, most urgent first.
// stuck says, for each node with seats that should leave it and cannot, why not.
func Plan(f Fleet, policy Policy) (steps []Step, stuck map[quorum.NodeID]string) {
	p := newPlanner(f, policy)
	for _, s := range slices.SortedStableFunc(slices.Values(p.shards), byUrgency) {
		p.mend(s)
	}
	p.moveAllBack()
	p.spreadStandIns()
	for _, n := range p.nodes {
		if n.Wiped {
			p.dealOut(f, n)
		}
	}
	if f.Rebuilding {
		p.spreadSeats(f)
	}
	// Splits come before moves, since a piece that moves after every cut is copied many times.
	falling := p.manySeatsSilent()
	if !falling {
		p.unchoke()
	}
	if !falling && !p.congested {
		for _, s := range p.shards {
			p.split(s)
		}
	}
	// The brake takes StandInAfter to come on, and a move that begins meanwhile keeps its shard from getting a stand-in.
	if !p.braked && !falling && !p.pace.held {
		for _, s := range p.shards {
			p.evict(s)
		}
		if f.Steady(policy) && !f.Rebuilding && !p.congested {
			p.pairReunions()
		}
		if p.balance(f); !p.congested {
			p.join()
		}
	}
	return p.steps[:min(len(p.steps), maxSteps)], p.stuck
}

// planner is a Fleet with the steps so far taken into account.
type planner struct {
	Policy
	nodes  []*node
	byID   map[quorum.NodeID]*node
	shards []*shard
	// twins has the lower of each pair.
	twins []*shard
	// reunions has the pieces of tenants that are to be joined.
	reunions []pair
	// serving counts the nodes that may have seats, and are neither draining nor forgotten. members includes those.
	serving, members int
	// working has only the zones of the nodes that save rows now.
	zones, working    Zones
	braked, congested bool
	stuck             map[quorum.NodeID]string
	pace              pacer
	heavy             Heavy
	// moving counts the moves under way or planned.
	moving, window int
	stalled        time.Duration
	steps          []Step
	splits         int
	// rushing counts those of the moves that are to or from a stand-in, and dragging those of them beside a member that is unwell.
	rushing, dragging int
	arrivals          float64
}

type node struct {
	Node
	// load and seats count a move as finished. Load also counts seats kept for the node.
	load  weight
	seats []*shard
	// measured is the sum of that of its seats, as they are now.
	measured float64
	// pieces counts the seats that the planned splits will add.
	pieces int
	// fills counts seats whose rows it has yet to copy, and incoming is their size.
	fills    int
	incoming int64
	// joins counts the moves to it that are under way or planned.
	joins int
	// behind counts the other seats in which it lacks writes.
	behind int
	// releasing says that it is a former holder of some shard.
	releasing bool
	// leaving is the size of those, and of the seats that it is handing over.
	leaving int64
}

type shard struct {
	Shard
	members [quorum.Replicas]*node
	weight  weight
	planned bool
	// twin, if set, moves with it for balance.
	twin *shard
	// leaving and joining are those of the move that is under way or planned.
	leaving, joining *node
	// swamps says that one of its tenants swamps some node, and measured what its recent rate would weigh otherwise.
	swamps   bool
	measured float64
	// reuniting says that it is in one of the planner's reunions.
	reuniting bool
}

func newPlanner(f Fleet, policy Policy) *planner {
	p := &planner{Policy: policy, heavy: f.Heavy(policy), pace: f.pacer(policy), members: f.countBut(quorum.KeeperOnly), window: f.Window, stalled: f.Stalled, arrivals: f.Arrivals, byID: make(map[quorum.NodeID]*node, len(f.Nodes))}
	for _, n := range f.Nodes {
		n = n.AsMember()
		p.byID[n.ID] = &node{Node: n}
		p.nodes = append(p.nodes, p.byID[n.ID])
		if n.Serves() {
			p.serving++
		}
	}
	p.zones, p.braked, p.stuck = ZonesForSeats(f.Nodes, policy), Braked(f.Nodes, policy), map[quorum.NodeID]string{}
	p.working = ZonesForSeats(slices.DeleteFunc(slices.Clone(f.Nodes), func(n Node) bool { return !n.savesRows() }), policy)
	p.congested = f.Congested
	shards, scale := make([]shard, len(f.Shards)), f.scale()
	for i := range shards {
		s := &shards[i]
		s.Shard = f.Shards[i]
		s.weight = s.weigh(scale)
		s.measured = s.weight[byRecent]
		p.shards = append(p.shards, s)
	}
	p.weighSwampers(f.swampers())
	for _, s := range p.shards {
		p.count(s)
	}
	sum := f.total()
	p.weighLacks(scale.times(weight{bySteady: f.perNode(sum.Steady), byRecent: f.perNode(sum.Recent)}))
	return p
}

// count adds a shard to the nodes that it involves.
func (p *planner) count(s *shard) {
	for i, m := range s.Members {
		n := p.byID[m.Node]
		s.members[i] = n
		n.load, n.measured, n.seats = n.load.plus(s.weight), n.measured+s.measured, append(n.seats, s)
		switch {
		case m.For != "":
			p.byID[m.For].load = p.byID[m.For].load.plus(s.weight)
		case s.Lagging[i] && len(s.Former) > 0:
			n.fills++
			n.incoming += s.Bytes
		case s.Lagging[i]:
			n.behind++
		}
	}
	for _, id := range s.Former {
		p.byID[id].releasing = true
		p.byID[id].leaving += s.Bytes
	}
	if s.Move != nil {
		p.shift(s, p.byID[s.Move.Leaving], p.byID[s.Move.Joining])
		if s.Move.For != "" || s.Awaits(s.Move.Joining) {
			p.countRush(s, p.byID[s.Move.Leaving])
		}
	}
}

func (p *planner) shift(s *shard, from, to *node) {
	from.load, to.load = from.load.minus(s.weight), to.load.plus(s.weight)
	from.releasing, s.leaving, s.joining = true, from, to
	from.leaving += s.Bytes
	p.moving++
	to.joins++
	to.fills++
	to.incoming += s.Bytes
}

func (p *planner) add(s *shard, step Step) {
	s.planned, step.Shard = true, s.Record
	p.steps = append(p.steps, step)
}

// begin plans to move a seat to a node, which stands in for standsFor if that is another node.
func (p *planner) begin(s *shard, seat int, to *node, standsFor quorum.NodeID, why string) {
	if standsFor == to.ID {
		standsFor = ""
	}
	p.shift(s, s.members[seat], to)
	p.add(s, Step{Action: Begin, Move: quorum.Move{Leaving: s.Members[seat].Node, Joining: to.ID, For: standsFor}, Why: why})
}

// mayLeave reports whether a seat may move now: both other members are live and proven.
func (p *planner) mayLeave(s *shard, seat int) bool {
	for i, n := range s.members {
		if i != seat && (!n.Live || !s.Proven[i]) {
			return false
		}
		// Muting a live leaver beside a member that does not work would leave the shard with one.
		if i != seat && s.members[seat].Live && (!n.Health.Works() || n.DiskFails) {
			return false
		}
	}
	// While a live leaver is muted the shard has no member to spare, so failures are not repeated at once.
	rested := s.Failed == "" || s.Age >= p.MoveTimeout || !s.members[seat].Live
	return rested && !s.planned && s.Move == nil && len(p.steps) < maxSteps
}

// calm reports whether a shard is whole, and has settled.
func (p *planner) calm(s *shard) bool { return p.whole(s) && s.Age >= p.Settle }

// whole reports whether a shard has three working members, and nothing under way. A stand-in is not waited for to copy older rows.
func (p *planner) whole(s *shard) bool {
	for seat, m := range s.Members {
		if len(s.Former) > 0 && s.Lagging[seat] && m.For == "" {
			return false
		}
	}
	return p.seated(s)
}

// seated is whole, except that a new member may still be copying rows.
func (p *planner) seated(s *shard) bool {
	for i, n := range s.members {
		if !n.Works() || !s.Proven[i] {
			return false
		}
	}
	return !s.planned && s.Move == nil
}

func (s *shard) hasStandIn() bool {
	return slices.ContainsFunc(s.Members[:], func(m quorum.Member) bool { return m.For != "" })
}

// allows reports whether Zones.Allows a seat to go to a node.
func (p *planner) allows(s *shard, seat int, to *node) bool {
	var before Copies
	for i, n := range s.members {
		if !s.Members[i].Forgotten && !n.Forgotten {
			before[i] = &n.Node
		}
	}
	after := before
	after[seat] = &to.Node
	return p.zones.Allows(before, after)
}

// isAsApart reports whether a seat may go to a node by choice: it crowds the others no more, now or once the stand-ins have gone.
func (p *planner) isAsApart(s *shard, seat int, to *node) bool {
	from := s.members[seat].Site()
	return s.crowd(seat, to.Site()) <= s.crowd(seat, from) && p.lastingCrowd(s, seat, to.Site()) <= p.lastingCrowd(s, seat, from) && p.allows(s, seat, to)
}

// crowd returns the Crowding of a site with the members, other than the one in seat.
func (s *shard) crowd(seat int, site quorum.Site) int {
	var count int
	for i, n := range s.members {
		if i != seat {
			count += n.Site().Crowding(site)
		}
	}
	return count
}

// lastingCrowd is crowd as it will be once the stand-ins have given their seats back.
func (p *planner) lastingCrowd(s *shard, seat int, site quorum.Site) int {
	var count int
	for i, n := range s.members {
		if id := s.Members[i].For; id != "" && p.byID[id] != nil {
			n = p.byID[id]
		}
		if i != seat {
			count += n.Site().Crowding(site)
		}
	}
	return count
}

// isAiling reports whether n fails to keep up with the seats that it has, is starved, or may be gone.
// After a mass failure most nodes lack some writes, and to count that would give all the stand-ins to the few that do not.
func (p *planner) isAiling(n *node) bool {
	return !n.Well() || n.Unheard || n.Lack > 0 || !p.braked && n.behind*ailingShare > len(n.seats)
}

func (n *node) isFilling() bool { return n.fills > 0 }

// accepts reports whether n can take a seat of s, copy some bytes, and keep the given share of its disk free.
func (n *node) accepts(s *shard, bytes int64, free float64) bool {
	return !n.Evicted && n.couldTake(s, bytes, free)
}

// couldTake is accepts for when there is no choice, and a node that was evicted as slow will do.
func (n *node) couldTake(s *shard, bytes int64, free float64) bool {
	return n.Live && n.Health.Works() && n.Serves() && !slices.Contains(s.members[:], n) && n.hasFree(free, bytes)
}

func (n *node) hasFree(share float64, afterBytes int64) bool {
	if !n.PartsOnDisk() {
		return n.freeAbove(share) >= 0
	}
	return n.freeAbove(share) >= n.incoming+afterBytes
}

// isUnfit reports whether n would hold a shard up: it has just failed to take the seat, has probably gone,
// or has several times its share of a busy fleet, as the last nodes of a zone would.
func (p *planner) isUnfit(s *shard, n *node) bool {
	return n.ID == s.Failed || n.Unheard || n.load[bySteady]*p.pace.strain > flooded
}

// bestFor returns the node that should take a seat, of those that it is allowed to go to, or nil. It prefers, in this
// order: one that is fit, a zone that is its own now, one that will be, one that is not ailing, room, and a light load.
func (p *planner) bestFor(s *shard, seat int, eligible func(*node) bool) *node {
	var best *node
	var bestRank int
	var bestLoad float64
	for _, n := range p.nodes {
		rank, load := 4*p.placeRank(s, seat, n), n.load.dot(s.weight)
		if p.isAiling(n) {
			rank += 2
		}
		if n.Room() < 0 {
			rank++
		}
		if (best == nil || rank < bestRank || (rank == bestRank && load < bestLoad)) && eligible(n) && p.allows(s, seat, n) {
			best, bestRank, bestLoad = n, rank, load
		}
	}
	return best
}

// placeRank orders nodes by the first three of bestFor's wishes, the best first.
func (p *planner) placeRank(s *shard, seat int, n *node) int {
	const crowds = 2*quorum.SameMachine + 1
	rank := crowds*s.crowd(seat, n.Site()) + p.lastingCrowd(s, seat, n.Site())
	if p.isUnfit(s, n) {
		rank += crowds * crowds
	}
	return rank
}
