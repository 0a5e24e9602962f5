package shelving

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node is in as many sets as its zone has nodes, within these bounds. minSets is what a
// new cluster starts with, since its shelves have the keepers that its shards have as members.
const minSets, maxSets = 24, placement.MaxSets

// set is three nodes that keep some shelves together. Sets are not recorded: they are whichever the shelves name.
type set struct {
	keepers trio
	// shelves is in key order, but for those that the plan has added.
	shelves []*shelf
	bytes   int64
}

// layout is the sets of a fleet.
type layout struct {
	sets   []*set
	byName map[setName]*set
	// used counts the sets that have shelves, and budget is how many there should be at most.
	used, budget int
	// fair is the bytes that each set should have.
	fair int64
}

// setName is the same for any order of the same keepers.
type setName [quorum.Replicas]int32

func (t trio) name() (name setName) {
	for place, n := range t {
		if n != nil {
			name[place] = n.index
		}
	}
	slices.Sort(name[:])
	return name
}

// zoneSize returns how many nodes share the work of rebuilding one, if there are three zones.
func (p *planner) zoneSize() int { return max(p.serving/quorum.Replicas, 1) }

func (p *planner) findSets() {
	perNode := min(p.zoneSize(), maxSets)
	p.budget = max(perNode, minSets) * p.serving / quorum.Replicas
	p.fair = max(p.NodeBytes/int64(perNode), 3*p.Limit/2)
	p.byName = make(map[setName]*set, p.budget)
	for _, s := range p.shelves {
		p.regroup(s)
	}
}

// regroup puts a shelf in the set of its keepers.
func (l *layout) regroup(s *shelf) {
	if old := s.set; old != nil {
		old.shelves = slices.DeleteFunc(old.shelves, func(o *shelf) bool { return o == s })
		if old.bytes -= s.bytes; len(old.shelves) == 0 {
			l.dissolve(old)
		}
	}
	s.set = l.byName[s.keepers.name()]
	if s.set == nil {
		s.set = l.found(s.keepers)
	}
	s.set.shelves, s.set.bytes = append(s.set.shelves, s), s.set.bytes+s.bytes
}

func (l *layout) found(keepers trio) *set {
	founded := &set{keepers: keepers}
	l.sets, l.byName[keepers.name()] = append(l.sets, founded), founded
	l.used++
	for _, n := range keepers {
		if n != nil {
			n.sets = append(n.sets, founded)
		}
	}
	return founded
}

func (l *layout) dissolve(empty *set) {
	delete(l.byName, empty.keepers.name())
	l.used--
	for _, n := range empty.keepers {
		if n != nil {
			n.sets = slices.DeleteFunc(n.sets, func(o *set) bool { return o == empty })
		}
	}
}

// bytesOf returns what three nodes keep together.
func (l *layout) bytesOf(t trio) int64 {
	if found := l.byName[t.name()]; found != nil {
		return found.bytes
	}
	return 0
}

// strain returns the size that a set would seem to have to a rebuild, with some more bytes. It has two sources.
// But two sets that share two keepers have only three between them, and each then seems a third larger.
func (l *layout) strain(t trio, more int64) (worst int64) {
	own := l.byName[t.name()]
	for place, n := range t {
		bytes, sources := l.bytesOf(t)+more, int64(2)
		if n == nil {
			continue
		}
		for _, s := range n.sets {
			if s != own && s.keepers.has(t[(place+1)%len(t)]) {
				bytes, sources = bytes+s.bytes, sources+1
			}
		}
		worst = max(worst, 2*bytes/sources)
	}
	return max(worst, l.bytesOf(t)+more)
}

// times returns a multiple of a set's fair size.
func (l *layout) times(factor float64) int64 { return int64(factor * float64(l.fair)) }

// calm reports whether the whole set may move by choice.
func (s *set) calm() bool {
	return len(s.shelves) > 0 && !slices.ContainsFunc(s.shelves, func(o *shelf) bool { return !o.calm() })
}

// partners counts, by index, the sets that each node shares with any of some nodes.
// A partner in two sets is one source fewer for a rebuild.
func (p *planner) partners(nodes ...*node) []int {
	counts := make([]int, len(p.nodes)+1)
	for _, n := range nodes {
		for _, s := range n.sets {
			for _, partner := range s.keepers {
				if partner != nil {
					counts[partner.index]++
				}
			}
		}
	}
	return counts
}
