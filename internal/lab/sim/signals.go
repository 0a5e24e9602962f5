package sim

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// Whenever a node tells an operator that something is safe, that is checked against the disks.

// Ask runs f inside a node, even one that has not registered, as an operator's request would.
func (h *Host) Ask(f func(context.Context, *node.Node) error) error { return h.operate(f) }

// Verify has the nodes compare their rows. If that passes, every row that was saved before must have three copies.
func (c *Cluster) Verify(via *Host) (result admin.Verification) {
	asked := c.World.Elapsed()
	_ = via.Do(func(ctx context.Context, n *node.Node) error { // the result says what went wrong
		result = n.Admin.Verify(ctx, nil)
		return nil
	})
	if result.OK {
		c.checkClaim(claim{what: "verify via " + via.Addr + " passes", before: asked, copies: quorum.Replicas})
	}
	return result
}

// OkToStop asks whether some hosts can stop. If so, each row that they have must be on two others.
func (c *Cluster) OkToStop(via *Host, stopping ...*Host) (check admin.StopCheck) {
	asked := c.World.Elapsed()
	_ = via.Do(func(ctx context.Context, n *node.Node) (err error) { // no answer is no
		var ids []quorum.NodeID
		for _, h := range stopping {
			ids = append(ids, h.ID)
		}
		check, err = n.Admin.OkToStop(ctx, ids, "")
		return err
	})
	if check.OK {
		c.checkClaim(claim{what: via.Addr + " says that it is ok to stop", before: asked, copies: quorum.Replicas - 1, going: setOf(stopping)})
	}
	return check
}

// checkDrained checks the nodes of which status says that they hold nothing. One that a fault has struck may have an old disk, and not have told yet.
func (c *Cluster) checkDrained(asked time.Duration, status admin.Status) {
	for _, n := range status.Nodes {
		if h := c.Host(n.ID); h != nil && n.Draining && n.Drained() && status.Shards > 0 && c.harm.struck&h.bit() == 0 {
			c.checkClaim(claim{what: h.Addr + " is said to be drained", before: asked, copies: quorum.Replicas - 1, going: h.bit()})
		}
	}
}

// checkRefill checks a start that has lost rows at the moment that it stops waiting for them. It need
// not wait for the copies of the nodes that it found away, nor for those of forgotten ones that have no successor.
func (c *Cluster) checkRefill(h *Host, started time.Duration, away []quorum.NodeID) {
	var excused hostSet
	for number := range c.machines {
		if id := hostID(number); id != h.ID && (slices.Contains(away, id) || slices.Contains(c.forgotten, id)) {
			excused |= 1 << number
		}
	}
	c.checkClaim(claim{what: h.Addr + " is ready again", before: started + 1, copies: quorum.Replicas, excused: excused, holes: true})
}

// claim is a node's word that the rows saved before a time have so many copies.
type claim struct {
	what   string
	before time.Duration
	copies int
	// going, if set, limits it to the rows of these hosts, and to the other copies.
	going hostSet
	// excused is the hosts that it takes to have their copies, and holes says that it leaves out rows that nobody can read.
	excused hostSet
	holes   bool
}

// mayBeReadOn reports whether a host that has a durable copy of the row is down, or else can read it.
func (r *Row) mayBeReadOn(h *Host) bool { return !h.Serving() || h.holds(r) }

// checkClaim gives the benefit of the doubt to hosts that a fault may have struck unnoticed: all but those wiped before the claim's time.
func (c *Cluster) checkClaim(cl claim) {
	c.Stats.Events["safety claimed"]++
	copies, horizon, empty, table := c.audit(), c.horizon(), c.emptiedBefore(cl.before), c.Table()
	for _, r := range c.ledger.rows {
		switch rec := table.At(r.series.Key); {
		case r.saved >= cl.before || r.destroyed || r.mayBePurged() || r.day() < horizon:
		case cl.going != 0 && copies[r]&cl.going == 0, cl.holes && !slices.ContainsFunc(c.hostsIn(copies[r]), r.mayBeReadOn):
		case rec != nil && doubted(rec, r): // no member may know of it
		case ((copies[r] | cl.excused | r.struck&^empty) &^ cl.going).len() < cl.copies:
			c.Failf("%s, but only %v have %v", cl.what, c.hostsIn(copies[r]), r)
		}
	}
}

// RequireThreeCopies fails unless every saved row is on three disks now.
func (c *Cluster) RequireThreeCopies() {
	copies := c.audit()
	for _, r := range c.ledger.rows {
		if r.saved != never && copies[r].len() < quorum.Replicas {
			c.Failf("only %v have %v", c.hostsIn(copies[r]), r)
		}
	}
}
