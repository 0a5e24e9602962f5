package placement

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Zones are those over which the copies of a shard or a shelf are to be spread, and their machines.
type Zones struct {
	names []string
	// sites has up to three of each zone. Two other copies leave one of those free.
	sites []quorum.Site
	// machines has up to three of the whole fleet's. One that is away counts until it is drained or forgotten.
	machines few[quorum.Site]
	// Lost says that the fleet once had more, and that some copies must now share one.
	Lost bool
	// shelves says that the copies take no writes.
	shelves bool
}

// ZonesForSeats returns the zones of the nodes that may be members of shards.
func ZonesForSeats(nodes []Node, p Policy) Zones { return zonesOf(nodes, Node.AsMember, p) }

// ZonesForShelves returns those of the nodes that may keep shelves.
func ZonesForShelves(nodes []Node, p Policy) Zones {
	z := zonesOf(nodes, Node.AsKeeper, p)
	z.shelves = true
	return z
}

func zonesOf(nodes []Node, as func(Node) Node, p Policy) Zones {
	var z Zones
	machines := map[string]int{}
	for _, n := range nodes {
		if n = as(n); n.Serves() {
			z.machines.add(n.Site())
		}
		if !n.HoldsZone(p) || machines[n.Zone] == quorum.Replicas || slices.Contains(z.sites, n.Site()) {
			continue
		}
		z.sites = append(z.sites, n.Site())
		if machines[n.Zone]++; machines[n.Zone] == 1 {
			z.names = append(z.names, n.Zone)
		}
	}
	z.Lost = len(z.names) < quorum.Replicas && slices.ContainsFunc(nodes, func(n Node) bool { return !slices.Contains(z.names, n.Zone) })
	return z
}

// LeastCrowd returns the least Crowding with the other copies that one must put up with. crowd returns it for a site.
// A zone that is long gone is done without, but a machine is not.
func (z Zones) LeastCrowd(crowd func(quorum.Site) int) int {
	least := quorum.Replicas * quorum.SameMachine
	for _, site := range z.sites {
		least = min(least, crowd(site))
	}
	if least >= quorum.SameMachine {
		for _, site := range z.machines.all() {
			least = min(least, crowd(site))
		}
	}
	return least
}

// Group numbers, from 0 to 2, the nodes with which those of a zone are compared for balance.
// With three zones each holds one whole copy, and is a group. With any other number, all are one.
func (z Zones) Group(zone string) int {
	if len(z.names) != quorum.Replicas {
		return 0
	}
	return max(slices.Index(z.names, zone), 0)
}
