package harness

import "context"

// Healthy fails unless the node passes its liveness probe.
func (n *Node) Healthy(ctx context.Context) error {
	_, err := n.get(ctx, "/-/healthy")
	return err
}
