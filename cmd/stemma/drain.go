package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type drainCmd struct {
	operator
	Node   quorum.NodeID `arg:"" help:"The node's id."`
	Undo   bool          `help:"Stop draining, and let the node take shards again."`
	Detach bool          `help:"Return at once. Interrupting the wait does not stop the drain either."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Done, error) { return c.drain(ctx, client) })
	return err
}

// drainer is what a drain needs of an admin.Client.
type drainer interface {
	Drain(ctx context.Context, node quorum.NodeID, undo bool) (adminapi.Done, error)
	Status(ctx context.Context) (adminapi.Status, error)
}

func (c *drainCmd) drain(ctx context.Context, client drainer) (adminapi.Done, error) {
	done, err := client.Drain(ctx, c.Node, c.Undo)
	if err != nil || c.Undo || c.Detach {
		return done, err
	}
	if done.Provisional {
		progress("%s", done.Message)
	}
	_, err = poll(ctx, forever, func() (adminapi.Status, string, error) {
		status, err := client.Status(ctx)
		if err != nil {
			return status, "", err
		}
		left, err := c.left(status)
		return status, left, err
	})
	if err != nil {
		return done, fmt.Errorf("%w; the drain goes on", err)
	} else if done.Provisional { // more nodes may have stored it by now
		done, err = client.Drain(ctx, c.Node, false)
	}
	if done.Message = fmt.Sprintf("%s holds nothing, and can be stopped and forgotten", c.Node); done.Provisional {
		done.Message += admin.ProvisionalNote
	}
	return done, err
}

// left says what the node still holds, or returns "" once it is drained.
func (c *drainCmd) left(status adminapi.Status) (string, error) {
	if status.Shards == 0 || !status.Control.Up || status.Control.Rebuilding {
		return "waiting for control", nil
	}
	i := slices.IndexFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.ID == c.Node })
	if i < 0 {
		return "", fmt.Errorf("%s is no longer in the cluster", c.Node)
	}
	n := status.Nodes[i]
	left := fmt.Sprintf("%d shards and %d shelves to hand over, and %d to release", n.Shards, n.Shelves, n.Former+n.FormerShelves)
	switch {
	case n.Drained():
		return "", nil
	case !n.Up:
		return fmt.Sprintf("%s is down, and has %s; start it, or forget it if it is gone for good", n.ID, left), nil
	case !n.Holds():
		return fmt.Sprintf("%s is starting", n.ID), nil
	}
	if status.Progress.BytesLeft > 0 {
		left += "; " + status.Progress.String()
	}
	// A warning may be why nothing moves.
	return strings.Join(append([]string{left}, status.Warnings...), "; "), nil
}
