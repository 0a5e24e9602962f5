package placement

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Zones are those over which the copies of a shard or a shelf are to be spread.
type Zones struct {
	names []string
	// Lost says that the fleet once had more, and that some copies must now share one.
	Lost bool
}

// ZonesOf returns the zones that the nodes hold.
func ZonesOf(nodes []Node, p Policy) Zones {
	var z Zones
	for _, n := range nodes {
		if n.HoldsZone(p) && !slices.Contains(z.names, n.Zone) {
			z.names = append(z.names, n.Zone)
		}
	}
	z.Lost = len(z.names) < quorum.Replicas && slices.ContainsFunc(nodes, func(n Node) bool { return !slices.Contains(z.names, n.Zone) })
	return z
}

// LeastCrowd returns the fewest other copies with which one must share its zone. crowd counts them in a zone.
func (z Zones) LeastCrowd(crowd func(zone string) int) int {
	least := quorum.Replicas
	for _, zone := range z.names {
		least = min(least, crowd(zone))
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
