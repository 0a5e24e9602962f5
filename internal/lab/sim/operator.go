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
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Operate repeats an operator's command, through any node, until control carries it out or refuses it.
func (c *Cluster) Operate(command func(context.Context, *node.Node) error) (err error) {
	c.Await("control answers an operator", func() bool {
		if err = c.tryCommand(pick(c.rand, c.Hosts...), command); err != nil {
			c.Sleep(time.Second)
		}
		c.Control.identifyIfNeeded()
		refusal, ok := errors.AsType[*adminapi.Error](err)
		return err == nil || (ok && refusal.Code == http.StatusConflict)
	})
	return err
}

// tryCommand gives up on a node that freezes meanwhile, whose own time limit then never comes.
func (c *Cluster) tryCommand(via *Host, command func(context.Context, *node.Node) error) error {
	err, done := errGone, make(chan struct{})
	c.main.Go(func() {
		err = via.operate(command)
		close(done)
	})
	c.main.Wait(context.Background(), done, 2*requestTimeout)
	return err
}

// Drain moves every seat off a node, or with undo lets it take seats again.
func (c *Cluster) Drain(id quorum.NodeID, undo bool) error { return c.orderDrain(c.Operate, id, undo) }

// DrainVia tries a drain once, through one node.
func (c *Cluster) DrainVia(via *Host, id quorum.NodeID) error { return c.orderDrain(via.Do, id, false) }

func (c *Cluster) orderDrain(do func(func(context.Context, *node.Node) error) error, id quorum.NodeID, undo bool) error {
	if c.undrained == nil {
		c.undrained = c.audit()
	}
	if c.statusCalls > 0 && !undo {
		c.drains = append(c.drains, drainAudit{c.World.Elapsed(), c.audit()})
	}
	c.note("drain", id, "undo:", undo)
	return do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Drain(ctx, id, undo)
		return err
	})
}

// Forget declares a destroyed node gone, as soon as control has missed it, and whatever that costs.
func (c *Cluster) Forget(id quorum.NodeID) {
	c.forgetUntil(id, true, func(adminapi.Done) bool { return true })
}

// forgetWithCare does as the answers say: it forces only what is refused, and goes on while the result is provisional.
func (c *Cluster) forgetWithCare(id quorum.NodeID) {
	c.forgetUntil(id, false, func(done adminapi.Done) bool { return !done.Provisional })
}

func (c *Cluster) forgetUntil(id quorum.NodeID, force bool, enough func(adminapi.Done) bool) {
	c.note("forget", id)
	if c.harm.forgotten = true; !slices.Contains(c.forgotten, id) {
		c.forgotten = append(c.forgotten, id)
	}
	c.Await("control forgets "+string(id), func() bool {
		var done adminapi.Done
		err := c.Operate(func(ctx context.Context, n *node.Node) (err error) {
			done, err = n.Admin.Forget(ctx, id, force)
			return err
		})
		if err == nil {
			return enough(done)
		}
		if strings.Contains(err.Error(), "use --force") {
			c.note("forget refused", id, err)
			force = true
		}
		// A rebuilt control has never heard of a node that no record names. One that has
		// lost its store and not yet noticed says the same of any node, so it is asked again.
		table := c.Table()
		named := !table.Complete() || slices.ContainsFunc(table, func(r *quorum.Record) bool { return r.Involves(id) })
		return strings.Contains(err.Error(), "has no node") && !named
	})
}
