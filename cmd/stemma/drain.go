package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

type drainCmd struct {
	operator
	target
	Undo   bool `help:"Stop draining, and let the node take shards again."`
	Detach bool `help:"Return at once. Interrupting the wait does not stop the drain either."`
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
	ids, err := c.nodes(ctx, client, c.checkRest)
	if err != nil {
		return adminapi.Done{}, err
	}
	order := func(id quorum.NodeID) (adminapi.Done, error) { return client.Drain(ctx, id, c.Undo) }
	done, err := each(ids, order)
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
		for _, id := range ids {
			if left, err := leftOn(id, status); left != "" || err != nil {
				return status, phrase.Choose(c.Machine == "", left, string(id)+": "+left), err
			}
		}
		return status, "", nil
	})
	if err != nil {
		return done, fmt.Errorf("%w; the drain goes on", err)
	} else if done.Provisional { // more nodes may have stored it by now
		done, err = each(ids, order)
	}
	if done.Message = fmt.Sprintf("%s holds nothing, and can be stopped and forgotten", &c.target); done.Provisional {
		done.Message += admin.ProvisionalNote
	}
	return done, err
}

// checkRest refuses a machine's drain that control would refuse only at its last node.
func (c *drainCmd) checkRest(_, others []adminapi.NodeStatus) error {
	machines := map[quorum.Site]bool{}
	for _, n := range others {
		if !n.Draining {
			machines[quorum.SiteOf(n.ID, n.Zone, n.Machine)] = true
		}
	}
	if len(machines) < quorum.Replicas && !c.Undo {
		return fmt.Errorf("only %s would be left to hold %d replicas; add a machine first", phrase.Count(len(machines), "machine"), quorum.Replicas)
	}
	return nil
}

// leftOn says what a node still holds, or returns "" once it is drained.
func leftOn(id quorum.NodeID, status adminapi.Status) (string, error) {
	if status.Shards == 0 || !status.Control.Up || status.Control.Rebuilding {
		return "waiting for control", nil
	}
	i := slices.IndexFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.ID == id })
	if i < 0 {
		return "", fmt.Errorf("%s is no longer in the cluster", id)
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
