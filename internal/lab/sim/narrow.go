package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// acceptance is the event of an operator giving up on something.
const acceptance = "loss accepted"

// Accept gives up on holes and doubts through a node.
func (c *Cluster) Accept(via *Host, req adminapi.AcceptRequest) error {
	req.Reason = "destroyed by the simulator"
	err := via.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Accept(ctx, req)
		return err
	})
	if !isRefusal(err) { // control may have done it without confirming
		c.note(acceptance, req.IDs, err)
	}
	return err
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*adminapi.Error](err)
	return refused
}

// narrow accepts a doubt for only the times that it must, as the best informed operator would: those of
// the rows of which no holder has an unharmed copy. The cluster has to refuse, or know of every other row.
func (c *Cluster) narrow(via *Host, doubt adminapi.Doubt) {
	from, to := c.timesLost(doubt.Shards)
	err := c.Accept(via, adminapi.AcceptRequest{IDs: []string{doubt.ID}, From: time.UnixMilli(from), To: time.UnixMilli(to)})
	if isRefusal(err) {
		c.note("narrowing refused", err)
		return
	}
	c.note("doubt narrowed", doubt.Cause, from, to)
	c.CheckVouchers()
}

func dismissible(doubt adminapi.Doubt) bool {
	return strings.HasPrefix(doubt.Next[0].Command, "stemma holes dismiss")
}

// dismiss says, truthfully, that no disk is an old copy. That excuses no missing row.
func (c *Cluster) dismiss(via *Host, doubt adminapi.Doubt) {
	err := via.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Dismiss(ctx, adminapi.DismissRequest{IDs: []string{doubt.ID}})
		return err
	})
	c.note("doubt dismissed", doubt.Cause, err)
	c.CheckVouchers()
}

// timesLost bounds the rows in shards that a fault may have taken from every holder.
func (c *Cluster) timesLost(shards []extent.Range) (from, to int64) {
	to = c.World.Now().UnixMilli()
	from = to
	copies, table := c.auditWith(auditor{listedOnly: true}), c.Table()
	for _, r := range c.ledger.rows {
		if r.struck == 0 || !slices.ContainsFunc(shards, func(keys extent.Range) bool { return keys.Contains(r.series.Key) }) {
			continue
		}
		if r.destroyed || copies[r]&c.holdersOf(table.At(r.series.Key))&^r.struck == 0 {
			from, to = min(from, r.time), max(to, r.time)
		}
	}
	return from, to
}
