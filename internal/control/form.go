package control

import (
	"cmp"
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Empty nodes before a control that has lost its data look just like a new cluster, and
// one formed from them would answer without the old one's rows. Only an operator can tell
// the two apart, so control never forms by itself, and keeps no request to do so later.

func (t *term) stage(context.Context, *wire.Empty) (*wire.Stage, error) {
	s := t.state.Load()
	return &wire.Stage{Formed: len(s.table) > 0, Rebuilding: s.Rebuilding}, nil
}

func (t *term) form(ctx context.Context, req *wire.FormRequest) (*wire.Empty, error) {
	if req.Nodes < quorum.Replicas {
		return nil, fmt.Errorf("%w: a cluster needs at least %d nodes", wire.ErrRefused, quorum.Replicas)
	}
	controls := wire.Canvass(ctx, t.Runtime, t.Endpoint, t.Peers)
	_, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) > 0 {
			return nil
		}
		// A node that has called in this term, and has not begun a rebuild, remembers no cluster.
		var nodes []quorum.Node
		for _, id := range d.ids {
			if n := d.nodes[id].Node; !n.Forgotten && t.presence(id).clocks.wall != 0 {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) < req.Nodes {
			return fmt.Errorf("%w: %d of %d", wire.ErrTooFewNodes, len(nodes), req.Nodes)
		}
		if req.Generation != d.Generation {
			return fmt.Errorf("%w: control has lost its data since it was first asked to form a cluster, and no running node remembers one", wire.ErrRefused)
		}
		d.raise(min(t.firstVersion(d, controls), cmp.Or(req.Version, compat.Newest)).OrOldest())
		records := placement.Form(d.firstMembers(nodes), t.Policy.ShardsPerNode, t.Runtime.Uint64())
		for _, r := range records {
			for i, m := range r.Members {
				r.Members[i].Fence = d.nodes[m.Node].Start
			}
		}
		d.Cluster = drawCluster(t.Runtime.Uint64())
		d.found(records)
		t.vote(&d.state)
		t.keepCalendar(d)
		d.shelve(t.Policy.CloseAfter)
		t.Log.Info("formed the cluster", "identity", d.Cluster, "nodes", len(nodes), "shards", len(d.table))
		return nil
	})
	return &wire.Empty{}, err
}
