package harness

import (
	"context"
	"net/http"
)

// Healthy fails unless the node passes its liveness probe.
func (n *Node) Healthy(ctx context.Context) error {
	_, err := n.call(ctx, http.MethodGet, "/-/healthy")
	return err
}
