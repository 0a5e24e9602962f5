package control

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// relabel gives a node's entry what its heartbeat says of it. Release 0.7.1 drops that
// from a registration, from an entry that it rewrites, and from what it tells a rebuild.
func (t *term) relabel(ctx context.Context, s *state, hb *wire.Heartbeat) error {
	if n := s.nodes[hb.Node].Node; n.Machine == hb.Machine && n.Role == hb.Role {
		return nil
	}
	_, err := t.amend(ctx, func(d *draft) error {
		if err := d.admit(hb.Identity); err != nil {
			return err
		}
		n := &d.editNode(hb.Node).Node
		n.Machine, n.Role, n.Epoch = hb.Machine, hb.Role, d.nextEpoch()
		return nil
	})
	return err
}

// roleOf returns the role that a node asks for. None counts until the upgrade is finished,
// or a controller of release 0.7.1 would move every row back each time that it took over.
func (s *state) roleOf(id quorum.NodeID) quorum.Role {
	if s.version() < compat.V8 {
		return quorum.Both
	}
	return s.nodes[id].Node.Role
}

// firstMembers returns those of a new cluster's nodes that are given seats.
func (s *state) firstMembers(nodes []quorum.Node) (members []quorum.Node) {
	cast := make([]placement.Node, len(nodes))
	for i, n := range nodes {
		cast[i] = placement.Node{ID: n.ID, Zone: n.Zone, Machine: n.Machine, Role: s.roleOf(n.ID)}
	}
	placement.Cast(cast)
	for i, n := range cast {
		if n.AsMember().Serves() {
			members = append(members, nodes[i])
		}
	}
	return members
}
