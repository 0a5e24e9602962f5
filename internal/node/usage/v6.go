package usage

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
)

// Release 0.6 neither sets nor heeds request.Whole, and takes every count for whole.

var errUnchecked = errors.New("release 0.6 cannot tell")

// asMeant returns a request that is for a whole count unless its asker knows that it may be short.
func (c *Counter) asMeant(req request) *request {
	req.Whole = req.Whole || !req.Short && c.peers.View.ClusterVersion() < compat.V7
	return &req
}

// thoseThatCheck returns the nodes that heed request.Whole. It came in the same release as trafficMethod.
func (c *Counter) thoseThatCheck(ctx context.Context, nodes []quorum.NodeID) (checking []quorum.NodeID) {
	if c.peers.View.ClusterVersion() >= compat.V7 {
		return nodes
	}
	_, errs := ask.All(ctx, c.peers, trafficMethod, nodes, &struct{}{}, pingTimeout)
	for i, err := range errs {
		if err == nil {
			checking = append(checking, nodes[i])
		}
	}
	return checking
}
