package control

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

// relabel gives a node's entry what its heartbeat says of it. Release 0.7.1 drops that
// from a registration, from an entry that it rewrites, and from what it tells a rebuild.
func (t *term) relabel(ctx context.Context, s *state, hb *wire.Heartbeat) error {
	if s.nodes[hb.Node].Node.Machine == hb.Machine {
		return nil
	}
	_, err := t.amend(ctx, func(d *draft) error {
		if err := d.admit(hb.Identity); err != nil {
			return err
		}
		n := &d.editNode(hb.Node).Node
		n.Machine, n.Epoch = hb.Machine, d.nextEpoch()
		return nil
	})
	return err
}
