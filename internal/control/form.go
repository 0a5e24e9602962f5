package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Empty nodes before a control that has lost its data look just like a new cluster, and
// one formed from them would answer without the old one's rows. Only an operator can tell
// the two apart, so control never forms by itself, and keeps no request to do so later.

// Unformed explains a control that has no shards, to whoever waits for it.
const Unformed = "control has no cluster: at the first install run `stemma init`, and otherwise start the nodes that remember it"

// ErrTooFewNodes says that a cluster would form once more nodes have started.
var ErrTooFewNodes = errors.New("too few nodes are running")

// Form lays out the shards of a new cluster, and does nothing to one that has them.
// It fails with ErrBehind while control is being rebuilt from nodes that remember one.
var Form = rpc.NewMethod[FormRequest, Empty]("control.form", ErrTooFewNodes, ErrBehind, ErrRefused)

// GetStage says whether control has a cluster.
var GetStage = rpc.NewMethod[Empty, Stage]("control.stage")

// Stage is that part of the Overview.
type Stage struct{ Formed, Rebuilding bool }

func (t *term) stage(context.Context, *Empty) (*Stage, error) {
	s := t.state.Load()
	return &Stage{Formed: len(s.table) > 0, Rebuilding: s.Rebuilding}, nil
}

// FormRequest asks for a new cluster.
type FormRequest struct {
	// Generation is the Overview's when the operator first asked. It does not outlive
	// control's data, so a request that is repeated or delayed cannot form a second cluster.
	Generation uint64
	// Nodes is how many must be running.
	Nodes int
	// Version, if set, is the latest cluster version to form at. Tests of an upgrade use it.
	Version compat.Version `cbor:",omitempty"`
}

func (t *term) form(ctx context.Context, req *FormRequest) (*Empty, error) {
	if req.Nodes < quorum.Replicas {
		return nil, fmt.Errorf("%w: a cluster needs at least %d nodes", ErrRefused, quorum.Replicas)
	}
	controls := Canvass(ctx, t.Runtime, t.Endpoint, t.Peers)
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
			return fmt.Errorf("%w: %d of %d", ErrTooFewNodes, len(nodes), req.Nodes)
		}
		if req.Generation != d.Generation {
			return fmt.Errorf("%w: control has lost its data since it was first asked to form a cluster, and no running node remembers one", ErrRefused)
		}
		records := placement.Form(nodes, t.Policy.ShardsPerNode, t.Runtime.Uint64())
		for _, r := range records {
			for i, m := range r.Members {
				r.Members[i].Fence = d.nodes[m.Node].Start
			}
		}
		d.Cluster = drawCluster(t.Runtime.Uint64())
		d.raise(min(t.firstVersion(d, controls), cmp.Or(req.Version, compat.Newest)))
		d.found(records)
		t.vote(&d.state)
		t.keepCalendar(d)
		d.shelve(t.Policy.CloseAfter)
		t.Log.Info("formed the cluster", "identity", d.Cluster, "nodes", len(nodes), "shards", len(d.table))
		return nil
	})
	return &Empty{}, err
}
