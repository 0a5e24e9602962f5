package census

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Zoning says where the nodes are, and in how many zones and on how many machines each shard should be.
type Zoning struct {
	of               map[quorum.NodeID]quorum.Site
	Wanted, Machines int
}

// ZonesOf counts the zone and the machine of every node that is neither draining nor forgotten, however long it has been away.
func ZonesOf(nodes []Witness, overview *wire.Overview) Zoning {
	z, holds := Zoning{of: map[quorum.NodeID]quorum.Site{}}, map[quorum.NodeID]bool{}
	for _, w := range nodes {
		z.of[w.ID], holds[w.ID] = w.Site(), true
	}
	if overview != nil && !overview.Rebuilding {
		for _, n := range overview.Nodes {
			z.of[n.Node.ID], holds[n.Node.ID] = n.Node.Site(), !n.Draining && !n.Node.Forgotten
		}
	}
	zones, machines := map[string]bool{}, map[quorum.Site]bool{}
	for id, site := range z.of { // the order makes no difference
		if holds[id] {
			zones[site.Zone], machines[site] = true, true
		}
	}
	z.Wanted, z.Machines = min(len(zones), quorum.Replicas), min(len(machines), quorum.Replicas)
	return z
}

// Spread returns in how many zones three nodes are. One that is not in the census counts as a zone of its own, and an empty place as none.
func (z Zoning) Spread(nodes [quorum.Replicas]quorum.NodeID) (zones int) {
	seen := make([]string, 0, quorum.Replicas)
	for _, node := range nodes {
		site, known := z.of[node]
		if node != "" && (!known || !slices.Contains(seen, site.Zone)) {
			zones++
		}
		if known {
			seen = append(seen, site.Zone)
		}
	}
	return zones
}

// ShareAMachine reports whether two of three nodes are on one machine, although the cluster has enough to keep them apart.
func (z Zoning) ShareAMachine(nodes [quorum.Replicas]quorum.NodeID) bool {
	machines := len(nodes)
	for i, node := range nodes {
		if site, known := z.of[node]; known && slices.ContainsFunc(nodes[:i], func(o quorum.NodeID) bool { return z.of[o] == site }) {
			machines--
		}
	}
	return machines < z.Machines
}

// MembersOf returns the nodes in a shard's seats.
func MembersOf(r *quorum.Record) (nodes [quorum.Replicas]quorum.NodeID) {
	for i, m := range r.Members {
		nodes[i] = m.Node
	}
	return nodes
}
