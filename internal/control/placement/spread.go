package placement

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Copies are the members of a shard or the keepers of a shelf. The place of one that is forgotten is nil.
type Copies [quorum.Replicas]*Node

// Allows is the one rule for where copies may go. Both planners choose by it, and control takes no step that breaks it.
//
// No change puts the copies on fewer machines or in fewer zones, with these exceptions:
//   - A node that is being drained takes its machine and its zone with it, if the fleet has no others.
//   - The copy of a node that is down or has failed may be made again in any zone. It still needs a machine
//     of its own if the fleet has one, even one that is away, or one machine could save a write by itself.
//   - A shelf with one copy left may have another anywhere.
func (z Zones) Allows(before, after Copies) bool {
	var stays, had, has spread
	var lost, working int
	var drains bool
	for _, n := range after {
		has.add(n)
	}
	for _, n := range before {
		switch {
		case n != nil && slices.Contains(after[:], n):
			stays.add(n)
			had.add(n)
		case n != nil && n.savesRows():
			had.add(n)
			drains = drains || !z.serves(*n)
		default:
			lost++
		}
		if n != nil && n.savesRows() {
			working++
		}
	}
	machines, zones := had.machines.count, had.zones.count
	if !z.shelves || working > 1 {
		machines += lost - (quorum.Replicas - has.copies)
	}
	if drains || lost > 0 {
		machines = min(machines, stays.machines.with(z.machines.all()))
	}
	if drains {
		zones = min(zones, stays.zones.with(z.names))
	}
	return has.machines.count >= machines && has.zones.count >= zones
}

// Rule applies Zones.Allows to the steps of finished plans.
type Rule struct {
	seats, shelves Zones
	// byID leaves out the forgotten nodes.
	byID map[quorum.NodeID]*Node
}

// RuleFor returns the rule for plans that were made for some nodes.
func RuleFor(nodes []Node, p Policy) Rule {
	r := Rule{ZonesForSeats(nodes, p), ZonesForShelves(nodes, p), make(map[quorum.NodeID]*Node, len(nodes))}
	for i, n := range nodes {
		if !n.Forgotten {
			r.byID[n.ID] = &nodes[i]
		}
	}
	return r
}

// AllowsStep reports whether a step for a shard may be taken.
func (r Rule) AllowsStep(step Step) bool {
	if step.Action != Begin && step.Action != Reseat {
		return true // the members stay
	}
	var before, after Copies
	for seat, m := range step.Shard.Members {
		if !m.Forgotten {
			before[seat] = r.byID[m.Node]
		}
		if after[seat] = before[seat]; m.Node == step.Move.Leaving {
			after[seat] = r.byID[step.Move.Joining]
		}
	}
	return r.seats.Allows(before, after)
}

// AllowsShelves reports whether some shelves may take the place of others.
func (r Rule) AllowsShelves(old, next quorum.Shelves) bool {
	copies := func(s *quorum.Shelf) Copies {
		return Copies{r.byID[s.Keepers[0]], r.byID[s.Keepers[1]], r.byID[s.Keepers[2]]}
	}
	for _, before := range old {
		for _, after := range next {
			if before.Keys.Overlaps(after.Keys) && !r.shelves.Allows(copies(before), copies(after)) {
				return false
			}
		}
	}
	return true
}

func (z Zones) serves(n Node) bool {
	if z.shelves {
		return n.AsKeeper().Serves()
	}
	return n.AsMember().Serves()
}

// savesRows reports whether a copy on the node counts. It does on one that is evicted for being slow.
func (n *Node) savesRows() bool { return n.Live && n.Health.Works() }

// spread is where some copies are.
type spread struct {
	copies   int
	machines few[quorum.Site]
	zones    few[string]
}

func (s *spread) add(n *Node) {
	if n != nil {
		s.copies++
		s.machines.add(n.Site())
		s.zones.add(n.Zone)
	}
}

// few is a set that takes no more than three values, since no copies need more.
type few[T comparable] struct {
	values [quorum.Replicas]T
	count  int
}

func (f *few[T]) add(value T) {
	if f.wants(value) {
		f.values[f.count] = value
		f.count++
	}
}

func (f *few[T]) all() []T { return f.values[:f.count] }

// wants reports whether a value would make the set larger.
func (f *few[T]) wants(value T) bool {
	return f.count < len(f.values) && !slices.Contains(f.all(), value)
}

// with returns the size that the set would have with some more values.
func (f *few[T]) with(values []T) int {
	more := *f
	for _, value := range values {
		more.add(value)
	}
	return more.count
}
