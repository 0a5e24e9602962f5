package control

import (
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// firstMembers returns those of a new cluster's nodes that are given seats.
func (s *state) firstMembers(nodes []quorum.Node) (members []quorum.Node) {
	cast := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		cast[i] = placement.Node{ID: n.ID, Zone: n.Zone, Machine: n.Machine, Role: n.Role}
	}
	placement.Cast(cast)
	for i, n := range cast {
		if n.AsMember().Serves() {
			members = append(members, nodes[i])
		}
	}
	return members
}
