package shelving

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node is given more shelves only while it has under 1/pendingShare of the mean node's bytes
// to copy, or under minPending. The rest can then go to nodes that join in the meantime.
const pendingShare, minPending = 8, 256 << 20

// planner is a Fleet with the steps so far taken into account.
type planner struct {
	Plan
	policy  placement.Policy
	nodes   []*node
	byID    map[quorum.NodeID]*node
	shelves []*shelf
	layout
	zones              placement.Zones
	trios              placement.Trios
	braked, rebuilding bool
	// spared has the nodes that need not keep a former copy for their zone's sake.
	spared map[quorum.NodeID]bool
	// manyFailed spares the shelves of nodes whose disks have failed.
	manyFailed bool
	// hurried is set while shelves are taken off keepers that cannot cope. Being busy then excuses nobody.
	hurried bool
	// serving counts the nodes that may keep shelves, and are neither draining nor forgotten.
	serving int
}

type node struct {
	Node
	standing Standing
	// index is its place in planner.nodes, from 1.
	index int32
	site  quorum.Site
	mark  placement.Mark
	// size is that of its disk, in units of the mean node's.
	size float64
	// load is the bytes of the shelves that it keeps, and share what it should be.
	load, share int64
	// incoming is the bytes that it has yet to copy, and outgoing those that it has yet to delete.
	incoming, outgoing int64
	// mending says that it keeps a shelf which is short of a copy, and so is a source or a receiver of a rebuild.
	mending bool
	// finishing says that it still lacks some of a shelf that is moving to it, however little.
	finishing bool
	// dealt counts the vacancies that the plan has given it, and dealtBytes is their size.
	dealt      int
	dealtBytes int64
	sets       []*set
	// newest is the highest version of the shelves that it keeps, and tasks those of them that it is rebuilding.
	newest quorum.Epoch
	tasks  []task
}

// trio is three keepers by place. An empty place is nil.
type trio [quorum.Replicas]*node

type shelf struct {
	*quorum.Shelf
	keepers trio
	set     *set
	// closed is what a new keeper has to copy, and bytes adds the days that are still open.
	closed, bytes int64
	// awaited is what the members have yet to hand over.
	awaited  int64
	holdings []holding
	// unweighed says that a running node has yet to report on the shelf as it is now cut.
	unweighed bool
	// filling says that a keeper lacks much of it, and leaving that a working former keeper has yet to delete its copy.
	filling, leaving bool
	// short says that a keeper is copying rows of it that have fewer than three copies.
	short bool
	// parked says that a former keeper stays for its zone's sake, even once the keepers have every row.
	parked  bool
	planned bool
}

// holding is a Holding, or the share of one that falls on a shelf.
type holding struct {
	node             *node
	closed, open     int64
	lagging, waiting bool
	cuts             []extent.Key
}

func newPlanner(f Fleet, policy placement.Policy) *planner {
	p := &planner{policy: policy, rebuilding: f.Rebuilding, byID: make(map[quorum.NodeID]*node, len(f.Nodes))}
	p.Weighed, p.Mending, p.Stuck = true, map[quorum.NodeID]bool{}, map[quorum.NodeID]string{}
	asked, plain := make([]placement.Node, len(f.Nodes)), make([]placement.Node, len(f.Nodes))
	var sites []quorum.Site
	for i, n := range f.Nodes {
		asked[i], n.Node = n.Node, n.AsKeeper()
		plain[i], p.byID[n.ID] = n.Node, &node{Node: n, standing: n.Standing(policy), index: int32(i + 1), site: n.Site(), mark: placement.MarkOf(n.ID, n.Site())}
		p.nodes = append(p.nodes, p.byID[n.ID])
		if n.Serves() {
			p.serving, sites = p.serving+1, append(sites, n.Site())
		}
		// A controller that has just taken over has yet to hear most nodes.
		expected := n.Well() || (!n.Live && !n.Forgotten && n.Quiet < policy.StandInAfter)
		if expected && n.Report == nil && !n.Wiped {
			p.Weighed = false
		}
	}
	p.zones, p.trios, p.braked = placement.ZonesForShelves(asked, policy), placement.TriosOf(sites), placement.Braked(plain, policy)
	p.manyFailed, p.spared = placement.ManyFailed(plain), placement.Spared(asked, policy)

	shelves := make([]shelf, len(f.Shelves))
	p.shelves = make([]*shelf, len(shelves))
	for i, record := range f.Shelves {
		shelves[i].Shelf, p.shelves[i] = record, &shelves[i]
		for place, id := range record.Keepers {
			shelves[i].keepers[place] = p.byID[id]
		}
	}
	for _, n := range p.nodes {
		p.file(n)
	}
	var total int64
	for _, s := range p.shelves {
		s.weigh()
		total, p.AnyClosed = total+s.bytes, p.AnyClosed || s.closed > 0
	}
	for _, n := range p.nodes {
		p.noteShort(n)
	}
	for _, s := range p.shelves {
		if p.rebuilding {
			p.presumeShort(s)
		}
		p.count(s)
	}
	p.NodeBytes = total * quorum.Replicas / int64(max(p.serving, 1))
	p.Limit = p.limit()
	p.HalveAbove = max(p.Limit/halvedShare, 2*policy.ShelfBytes)
	p.measureDisks()
	p.apportion()
	p.findSets()
	return p
}

// spare returns the most that there is of a copy which is no keeper's.
func (s *shelf) spare() int64 {
	spare := s.awaited
	for _, h := range s.holdings {
		if h.node.Works() && !s.keepers.has(h.node) {
			spare = max(spare, h.closed)
		}
	}
	return spare
}

// count adds a shelf to the nodes that it names.
func (p *planner) count(s *shelf) {
	spare := s.spare()
	for _, id := range s.Former {
		if n := p.byID[id]; n.Works() {
			n.outgoing, s.leaving = n.outgoing+s.holdingOf(n).closed, true
			s.parked = s.parked || (!p.spared[id] && s.keepers.needsZone(n.Zone))
		}
	}
	short := s.short && p.rebuilding
	for _, n := range s.keepers {
		if n == nil {
			continue
		}
		n.load, n.newest = n.load+s.bytes, max(n.newest, s.Version)
		n.finishing = n.finishing || s.leaving && n.Live && s.holdingOf(n).lagging
		if missing := s.missing(n); missing > 0 {
			n.incoming += missing
			s.filling, short = true, short || missing-spare > s.closed/2
		}
	}
	for _, n := range s.keepers {
		if n != nil && short {
			n.mending = true
		}
	}
	p.Moving = p.Moving || s.leaving && !s.parked
	// A move that waits for a backfill has copied nothing, so now is the time to change it.
	if !s.filling && slices.ContainsFunc(s.holdings, func(h holding) bool { return h.waiting }) {
		s.leaving = false
	}
}

// measureDisks gives each node its size. One whose parts are in a bucket counts as the mean node.
func (p *planner) measureDisks() {
	var sum, count float64
	for _, n := range p.nodes {
		if n.Serves() && n.PartsOnDisk() {
			sum, count = sum+float64(n.TotalBytes), count+1
		}
	}
	for _, n := range p.nodes {
		if n.size = 1; n.PartsOnDisk() && sum > 0 {
			n.size = float64(n.TotalBytes) * count / sum
		}
	}
}

// move plans to give a shelf other keepers. The old ones stay on its record until they have deleted their copies (rule H8).
func (p *planner) move(s *shelf, to trio, why string) {
	record := s.Clone()
	for place, n := range to {
		if old := s.keepers[place]; old != nil && !to.has(old) {
			record.Former = append(record.Former, old.ID)
			old.load, old.outgoing = old.load-s.bytes, old.outgoing+s.holdingOf(old).closed
		}
		if n != nil && !s.keepers.has(n) {
			n.load, n.incoming = n.load+s.bytes, n.incoming+s.closed-s.holdingOf(n).closed
		}
		if record.Keepers[place] = ""; n != nil {
			record.Keepers[place] = n.ID
		}
	}
	record.Former = slices.DeleteFunc(record.Former, record.Keeps)
	s.keepers = to
	p.regroup(s)
	p.add(why, []*shelf{s}, record)
}

func (p *planner) add(why string, old []*shelf, records ...*quorum.Shelf) {
	step := Step{New: records, Why: why}
	for _, s := range old {
		s.planned, step.Old = true, append(step.Old, s.Shelf)
	}
	p.Steps = append(p.Steps, step)
}

// full reports whether the plan has no room for more steps that can wait.
func (p *planner) full() bool { return len(p.Steps) >= maxSteps }

// movable reports whether a shelf is sound, and is not moving already.
func (s *shelf) movable() bool { return s.sound() && !s.leaving }

// sound reports whether a shelf has three working keepers with nothing more urgent to do.
func (s *shelf) sound() bool {
	return !s.planned && !s.unweighed &&
		!slices.ContainsFunc(s.keepers[:], func(n *node) bool { return n == nil || !n.Works() || n.mending })
}

// calm reports whether a shelf is movable, and its keepers have most of it.
func (s *shelf) calm() bool { return s.movable() && !s.filling }

// hasRoom reports whether a node can copy some more bytes, and still leave the room that writes need.
func (n *node) hasRoom(bytes int64) bool { return n.HasRoom(n.incoming + n.SeatBytes + bytes) }

// hasRoomInNeed ignores the room elsewhere in its zone, which may all be on the machines that have the other copies.
func (n *node) hasRoomInNeed(bytes int64) bool {
	plain := n.Node.Node
	plain.Raise = 0
	return plain.HasRoom(n.incoming + n.SeatBytes + bytes)
}

// swamped reports whether a node has enough to copy for now.
func (p *planner) swamped(n *node) bool {
	return n.incoming > max(p.NodeBytes/pendingShare, minPending)
}

// welcomes reports whether a node may be given some bytes by choice.
func (p *planner) welcomes(n *node, bytes int64) bool {
	busy := n.mending || p.swamped(n)
	return n.Well() && n.Works() && n.Serves() && (p.hurried || !busy) && n.hasRoom(bytes)
}

// Site returns the node's, without the copy of the node that the embedded method makes.
func (n *node) Site() quorum.Site { return n.site }

// fill returns the node's load for its size, with some more bytes.
func (n *node) fill(more int64) float64 { return float64(n.load+more) / n.size }

func (t trio) has(n *node) bool { return slices.Contains(t[:], n) }

// with returns the trio with a node in one place.
func (t trio) with(place int, n *node) trio {
	t[place] = n
	return t
}

// crowd returns the Crowding of a site with the keepers, other than the one in a place.
func (t trio) crowd(place int, site quorum.Site) (count int) {
	for i, n := range t {
		if i != place && n != nil {
			count += n.Site().Crowding(site)
		}
	}
	return count
}

// allows reports whether placement.Zones.Allows a shelf to go from some keepers to others.
func (p *planner) allows(before, after trio) bool {
	return p.zones.Allows(before.copies(), after.copies())
}

func (t trio) copies() (copies placement.Copies) {
	for place, n := range t {
		if n != nil && !n.Forgotten {
			copies[place] = &n.Node.Node
		}
	}
	return copies
}

// isAsApart reports whether a place may go to a node by choice: it is no keeper yet, and crowds the others no more.
func (p *planner) isAsApart(t trio, place int, to *node) bool {
	return !t.has(to) && t.crowd(place, to.Site()) <= t.crowd(place, t[place].Site()) && p.allows(t, t.with(place, to))
}

// needsZone reports whether two keepers share a zone, while none is in the given one.
func (t trio) needsZone(zone string) bool {
	var crowded bool
	for place, n := range t {
		if n == nil {
			continue
		}
		if n.Zone == zone {
			return false
		}
		crowded = crowded || t.crowd(place, n.Site()) > 0
	}
	return crowded
}

// leastCrowd returns the least crowd that a place must put up with.
func (p *planner) leastCrowd(t trio, place int) int {
	return p.zones.LeastCrowd(func(site quorum.Site) int { return t.crowd(place, site) })
}

// best returns the eligible node with the lowest score, or nil.
func (p *planner) best(score func(*node) float64, eligible func(*node) bool) (best *node) {
	var lowest float64
	for _, n := range p.nodes {
		if s := score(n); (best == nil || s < lowest) && eligible(n) {
			best, lowest = n, s
		}
	}
	return best
}
