package census

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Zoning says where the nodes are, and in how many zones each shard should be.
type Zoning struct {
	of     map[quorum.NodeID]string
	Wanted int
}

// ZonesOf counts the zone of every node, but for those that control says are leaving or long gone. A node that
// has just answered is not gone, whatever control last heard of it.
func ZonesOf(nodes []Witness, overview *wire.Overview) Zoning {
	z, holds := Zoning{of: map[quorum.NodeID]string{}}, map[quorum.NodeID]bool{}
	answered := map[quorum.NodeID]bool{}
	for _, w := range nodes {
		z.of[w.ID], holds[w.ID], answered[w.ID] = w.Zone, true, w.Err == nil
	}
	if overview != nil && !overview.Rebuilding {
		for _, n := range overview.Nodes {
			back := answered[n.Node.ID] && !n.Draining && !n.Node.Forgotten
			z.of[n.Node.ID], holds[n.Node.ID] = n.Node.Zone, n.HoldsZone || back
		}
	}
	counted := map[string]bool{}
	for id, zone := range z.of { // the order makes no difference
		if holds[id] {
			counted[zone] = true
		}
	}
	z.Wanted = min(len(counted), quorum.Replicas)
	return z
}

// Spread returns in how many zones three nodes are. One that is not in the census counts as a zone of its own, and an empty place as none.
func (z Zoning) Spread(nodes [quorum.Replicas]quorum.NodeID) (zones int) {
	seen := make([]string, 0, quorum.Replicas)
	for _, node := range nodes {
		zone, known := z.of[node]
		if node != "" && (!known || !slices.Contains(seen, zone)) {
			zones++
		}
		if known {
			seen = append(seen, zone)
		}
	}
	return zones
}

// MembersOf returns the nodes in a shard's seats.
func MembersOf(r *quorum.Record) (nodes [quorum.Replicas]quorum.NodeID) {
	for i, m := range r.Members {
		nodes[i] = m.Node
	}
	return nodes
}
