package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node that is away, and has been replaced or drained, is relieved as a witness. A node that knows this lodges nothing with it.
// So it has no count above that of a disk which has stored the relief, and a start on such a disk need not hear it (rule 9).

// relieveWitnesses relieves such nodes, and reinstates those that are back.
func (u *upkeep) relieveWitnesses(ctx context.Context, s *state, nodes []placement.Node) {
	var changed []quorum.NodeID
	for _, n := range nodes {
		gone := !n.Live && n.Quiet >= u.Policy.StandInAfter && (n.WrittenOff || n.Drained) &&
			!slices.ContainsFunc(s.involving[n.ID], func(r *quorum.Record) bool { return r.Member(n.ID) != nil })
		back := n.Live && !n.WrittenOff
		if relieved := s.nodes[n.ID].Node.Relieved > 0; !n.Forgotten && (gone && !relieved || back && relieved) {
			changed = append(changed, n.ID)
		}
	}
	if len(changed) == 0 || !u.isBorneOut(s) {
		return
	}
	_, _ = u.amend(ctx, func(d *draft) error { // after a failure, the next round tries again
		for _, id := range changed {
			n := &d.editNode(id).Node
			if n.Epoch = d.nextEpoch(); s.nodes[id].Node.Relieved == 0 {
				n.Relieved = n.Epoch
			} else {
				n.Relieved = 0
			}
		}
		return nil
	})
}

// witnessesSince returns, with repeats, a node's witnesses and those that have been relieved since the time of its disk.
// One that was reinstated meanwhile has another relief than the disk knows.
func (s *state) witnessesSince(reg *wire.Registration) []quorum.Node {
	roster := s.roster()
	present := quorum.Witnesses(reg.Node, roster)
	for i, n := range roster {
		if !slices.ContainsFunc(reg.Relieved, func(known quorum.Node) bool { return known.ID == n.ID && known.Relieved == n.Relieved }) {
			roster[i].Relieved = 0
		}
	}
	return append(present, quorum.Witnesses(reg.Node, roster)...)
}
