package harness

import (
	"context"
	"net/http"
)

// Healthy fails unless the node passes its liveness probe.
func (n *Node) Healthy(ctx context.Context) error {
	return n.Admin.Request(ctx, http.MethodGet, "/-/healthy")
}
