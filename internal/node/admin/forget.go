package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A forget looks up to forgetLooks times, forgetPause apart, so that a move under way does not refuse it.
const (
	forgetLooks = 4
	forgetPause = 500 * time.Millisecond
)

// CheckForget refuses to forget a node unless the cluster is seen to do without it.
// A forgotten node's disk is never read again, even if it turns out to be intact.
func (a *Admin) CheckForget(ctx context.Context, node quorum.NodeID) error {
	for look := 1; ; look++ {
		c := a.takeCensus(ctx, node)
		if down, listed := c.down[node]; listed && !down {
			return refuse(http.StatusConflict, "%s is running; drain it and stop it first", node)
		}
		risks := c.risksOfForgetting(node)
		if len(risks) == 0 {
			return nil
		}
		if look == forgetLooks || !sched.Sleep(ctx, a.cfg.Runtime, forgetPause) {
			return refuse(http.StatusConflict, "forgetting %s could lose saved rows: %s. Start %s or the nodes named here again; "+
				"if its disk is gone for good, use --force", node, strings.Join(risks, "; "), node)
		}
	}
}

// risksOfForgetting says what could be lost with a node. It returns nil if nothing could.
func (c *census) risksOfForgetting(node quorum.NodeID) []string {
	if !c.table.Complete() {
		return []string{"the nodes that answered do not know every shard, so nothing shows what it holds"}
	}
	var risks tally
	for _, r := range c.table {
		if slices.Contains(r.Holders(), node) || c.leavers.Open.Overlaps(r.Keys) || c.mayHaveClosed(r, node) {
			risks.add(c.risksIn(r, node)...)
		}
		if c.copiesOf(r).past.Stranded {
			risks.add("it may have the last copy of rows of past days")
		}
	}
	return shortened(risks.lines())
}

// risksIn says why a shard may need a node. It does not if two other proven members answer,
// since between them they know every saved write, and a node that answers holds each of those.
func (c *census) risksIn(r *quorum.Record, node quorum.NodeID) []string {
	if len(r.Doubts) > 0 {
		return []string{"it may have the only copy of writes that are in doubt"}
	}
	var absent []string
	var witnesses int
	for _, m := range r.Members {
		switch {
		case m.Node == node:
		case c.unfit(m, r) != "":
			absent = append(absent, c.unfit(m, r))
		case !r.Counts(m.Node):
			absent = append(absent, fmt.Sprintf("%s is handing over to %s", m.Node, r.Move.Joining))
		case c.seat(m.Node, r).NoCopy > 0 && c.mayHaveOpen(r, node):
			return []string{"it may have the last copy of writes that no running node holds"}
		case c.seat(m.Node, r).Unrecovered && r.Involves(node):
			return []string{"it may have a copy of rows whose loss was accepted, and that have been salvaged or restored since"}
		default:
			witnesses++
		}
	}
	if witnesses >= 2 {
		return nil
	}
	return []string{fmt.Sprintf("it may have the last copy of any row, because %s", strings.Join(absent, " and "))}
}
