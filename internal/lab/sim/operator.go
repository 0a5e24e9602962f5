package sim

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// Operate repeats an operator's command, through any node, until control carries it out or refuses it.
func (c *Cluster) Operate(command func(context.Context, *node.Node) error) (err error) {
	c.Await("control answers an operator", func() bool {
		if err = pick(c.rand, c.Hosts...).operate(command); err != nil {
			c.Sleep(time.Second)
		}
		refusal, ok := errors.AsType[*admin.Error](err)
		return err == nil || (ok && refusal.Code == http.StatusConflict)
	})
	return err
}

// Drain moves every seat off a node, or with undo lets it take seats again.
func (c *Cluster) Drain(id quorum.NodeID, undo bool) error {
	if c.undrained == nil {
		c.undrained = c.audit()
	}
	if c.statusCalls > 0 && !undo {
		c.drains = append(c.drains, drainAudit{c.World.Elapsed(), c.audit()})
	}
	c.note("drain", id, "undo:", undo)
	return c.Operate(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Drain(ctx, id, undo)
		return err
	})
}

// Forget declares a destroyed node gone, as soon as control has missed it.
func (c *Cluster) Forget(id quorum.NodeID) {
	c.note("forget", id)
	if c.harm.forgotten = true; !slices.Contains(c.forgotten, id) {
		c.forgotten = append(c.forgotten, id)
	}
	c.Await("control forgets "+string(id), func() bool {
		err := c.Operate(forgetting(id))
		// A rebuilt control has never heard of a node that no record names. One that has
		// lost its store and not yet noticed says the same of any node, so it is asked again.
		table := c.Table()
		named := !table.Complete() || slices.ContainsFunc(table, func(r *quorum.Record) bool { return r.Involves(id) })
		return err == nil || (strings.Contains(err.Error(), "has no node") && !named)
	})
}

func forgetting(id quorum.NodeID) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Forget(ctx, id, true) // its disk is gone, whatever that costs
		return err
	}
}

// repeatForgets tries once to forget again the nodes that control's loss of its store may have
// brought back. A rebuild may be waiting for them.
func (c *Cluster) repeatForgets() {
	for _, id := range c.forgetAgain {
		_ = pick(c.rand, c.Hosts...).operate(forgetting(id)) // the caller comes back
	}
}
