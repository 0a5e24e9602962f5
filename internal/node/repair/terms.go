package repair

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Terms says what a Check is to look at, and whose copies count.
type Terms struct {
	// Keys selects the shards.
	Keys extent.Ranges
	// Nodes, which is sorted, has those that have just answered, and Stamps the keep.Keeper.Stamp of each.
	// No other node is called. If it is empty, all are called, and no earlier answer is relied on.
	Nodes  []quorum.NodeID
	Stamps []uint64
	// Unwell lists the nodes whose copies do not count.
	Unwell []quorum.NodeID
	// Leaving lists the nodes that may be about to stop or be forgotten. Their copies do not count either.
	Leaving []quorum.NodeID
	// LeaversKeys is where they may have rows, whatever the records say.
	LeaversKeys extent.Ranges
	// Agreed is this node's share of what Agree made of the glances that came with the stamps.
	Agreed []Glance
	// Afresh says that no shortage is to be reported from memory.
	Afresh bool `cbor:",omitempty"`
	// Zones is in how many zones each row should be, and Machines on how many machines.
	Zones    int
	Machines int `cbor:",omitempty"`
	// Itemize asks for ShardStatus.Owed, on behalf of Loser if that is set: a node that has lost rows with its disk.
	Itemize bool
	Loser   quorum.NodeID
	// Traceless says that Loser's id was once forgotten, which took it off every record.
	Traceless bool
	// GivenUp lists the nodes that Loser does not wait for while they are away.
	GivenUp []quorum.NodeID
	// OnlyAtHand says that Loser does not wait for writes that only such nodes can have, either.
	OnlyAtHand bool
}

// waitsFor reports whether a node's copy is owed even while it is away.
func (t *Terms) waitsFor(node quorum.NodeID) bool {
	return t.Loser != "" && !slices.Contains(t.GivenUp, node)
}

// routine reports whether a shortage that was found a moment ago may be reported again.
func (t *Terms) routine() bool { return len(t.Leaving) == 0 && !t.Itemize }

// away reports whether a node's copies do not count.
func (t *Terms) away(node quorum.NodeID) bool { return t.absent(node) || t.excludes(node) }

// stamp returns a node's stamp, or zero if it has none or its copies do not count.
func (t *Terms) stamp(node quorum.NodeID) uint64 {
	if i, found := slices.BinarySearch(t.Nodes, node); found && i < len(t.Stamps) && !t.excludes(node) {
		return t.Stamps[i]
	}
	return 0
}

func (t *Terms) absent(node quorum.NodeID) bool {
	_, found := slices.BinarySearch(t.Nodes, node)
	return len(t.Nodes) > 0 && !found
}

func (t *Terms) excludes(node quorum.NodeID) bool {
	return slices.Contains(t.Unwell, node) || t.leaves(node)
}

func (t *Terms) leaves(node quorum.NodeID) bool { return slices.Contains(t.Leaving, node) }

func nobody(quorum.NodeID) bool { return false }

// share is what one node holds of one day.
type share struct {
	node quorum.NodeID
	held extent.Extent
}

// count tallies the copies of some writes that count. safe is those that have three, in enough zones and on enough machines.
func (r *Repairer) count(t *Terms, writes extent.Extent, shares []share) (copies extent.Tally, safe extent.Extent) {
	sched.Yield(r.rt)
	var zones domains[string]
	var machines domains[quorum.Site]
	for _, s := range shares {
		if t.excludes(s.node) {
			continue
		}
		held, site := writes.Intersect(s.held), r.view.Site(s.node)
		copies.Add(held)
		zones.add(site.Zone, held)
		if t.Machines > t.Zones { // or the zones tell
			machines.add(site, held)
		}
	}
	safe = copies.Thrice.Intersect(zones.inAtLeast(t.Zones))
	if t.Machines > t.Zones {
		safe = safe.Intersect(machines.inAtLeast(t.Machines))
	}
	return copies, safe
}

// domains is what each of some zones, or machines, holds.
type domains[Name comparable] struct {
	names []Name
	held  []extent.Extent
}

func (d *domains[Name]) add(name Name, held extent.Extent) {
	if i := slices.Index(d.names, name); i >= 0 {
		d.held[i] = d.held[i].Union(held)
	} else {
		d.names, d.held = append(d.names, name), append(d.held, held)
	}
}

// inAtLeast returns what so many of them hold.
func (d *domains[Name]) inAtLeast(count int) extent.Extent {
	var spread extent.Tally
	for _, held := range d.held {
		spread.Add(held)
	}
	return spread.AtLeast(min(max(count, 1), quorum.Replicas))
}

// sound reports whether a row that all of the nodes hold is safe: they are three, they count, and they are in enough zones and on enough machines.
func (r *Repairer) sound(t *Terms, nodes []quorum.NodeID) bool {
	zones, machines := make([]string, 0, quorum.Replicas), make([]quorum.Site, 0, quorum.Replicas)
	for _, node := range nodes {
		if t.away(node) {
			return false
		}
		site := r.view.Site(node)
		if !slices.Contains(zones, site.Zone) {
			zones = append(zones, site.Zone)
		}
		if !slices.Contains(machines, site) {
			machines = append(machines, site)
		}
	}
	return len(nodes) == quorum.Replicas && len(zones) >= t.Zones && len(machines) >= t.Machines
}
