package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// target is the node or the machine that a command acts on. A node's STEMMA_MACHINE must not choose it.
type target struct {
	Node    quorum.NodeID `arg:"" optional:"" help:"The node's id."`
	Machine string        `one:"name" env:"-" help:"Act on every node of a machine instead."`
}

// Validate is called by the flag parser.
func (t *target) Validate() error {
	if (t.Node == "") == (t.Machine == "") {
		return errors.New("name either a node or a --machine")
	}
	return nil
}

func (t *target) String() string {
	return phrase.Choose(t.Machine == "", string(t.Node), "machine "+t.Machine)
}

// nodes returns the target's. For a machine, check may refuse them all, given the cluster's other nodes, before any is acted on.
func (t *target) nodes(ctx context.Context, client drainer, check func(own, others []adminapi.NodeStatus) error) (ids []quorum.NodeID, err error) {
	if t.Machine == "" {
		return []quorum.NodeID{t.Node}, nil
	}
	status, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	var own, others []adminapi.NodeStatus
	for _, n := range status.Nodes {
		if strings.EqualFold(n.Machine, t.Machine) {
			own, ids = append(own, n), append(ids, n.ID)
		} else {
			others = append(others, n)
		}
	}
	if len(own) == 0 {
		return nil, fmt.Errorf("the cluster has no machine %q", t.Machine)
	}
	if slices.ContainsFunc(own, func(n adminapi.NodeStatus) bool { return n.Zone != own[0].Zone }) {
		return nil, fmt.Errorf("several zones have a machine %q; name its nodes one by one", t.Machine)
	}
	return ids, check(own, others)
}

// each gives an order for some nodes in turn, and joins the replies. It stops at the first that fails.
func each(ids []quorum.NodeID, order func(quorum.NodeID) (adminapi.Done, error)) (all adminapi.Done, err error) {
	if len(ids) == 1 {
		return order(ids[0])
	}
	var messages []string
	for i, id := range ids {
		done, err := order(id)
		if err != nil && i > 0 {
			err = fmt.Errorf("%w; it was done for %s, so repeat the command for the rest", err, phrase.Inline(ids[:i], len(ids)))
		}
		if err != nil {
			return all, err
		}
		messages, all.Provisional = append(messages, done.Message), all.Provisional || done.Provisional
	}
	all.Message = strings.Join(messages, "\n")
	return all, nil
}
