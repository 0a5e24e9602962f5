package admin

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// zoning says where the nodes are, and in how many zones each shard should be.
type zoning struct {
	of     map[quorum.NodeID]string
	wanted int
}

// zones takes control's word for which zones count. While control is down, those of the nodes that are up do.
func (c *census) zones() zoning {
	z, counted := zoning{of: map[quorum.NodeID]string{}}, map[string]bool{}
	for _, w := range c.nodes {
		z.of[w.ID] = w.Zone
		if c.overview == nil && w.err == nil {
			counted[w.Zone] = true
		}
	}
	if c.overview != nil {
		for _, n := range c.overview.Nodes {
			z.of[n.Node.ID] = n.Node.Zone
			if n.HoldsZone {
				counted[n.Node.Zone] = true
			}
		}
	}
	z.wanted = min(len(counted), quorum.Replicas)
	return z
}

// spread returns in how many zones a shard has members. One that is not in the census counts as a zone of its own.
func (z zoning) spread(r *quorum.Record) (zones int) {
	seen := map[string]bool{}
	for _, m := range r.Members {
		zone, known := z.of[m.Node]
		if !known || !seen[zone] {
			zones++
		}
		seen[zone] = seen[zone] || known
	}
	return zones
}
