package sim

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Whenever a node tells an operator that something is safe, that is checked against the disks.

// Ask runs f inside a node, even one that has not registered, as an operator's request would.
func (h *Host) Ask(f func(context.Context, *node.Node) error) error { return h.operate(f) }

// Verify has the nodes compare their rows. If that passes, every row that was saved before must have three copies.
func (c *Cluster) Verify(via *Host) (result adminapi.Verification) {
	asked := c.World.Elapsed()
	_ = via.Do(func(ctx context.Context, n *node.Node) error { // the result says what went wrong
		result = n.Admin.Verify(ctx, nil)
		return nil
	})
	if result.OK {
		c.checkAssurance(assurance{what: "verify via " + via.Addr + " passes", before: asked, copies: quorum.Replicas})
	}
	return result
}

// OkToStop asks whether some hosts can stop. If so, each row that they have must be on two others.
func (c *Cluster) OkToStop(via *Host, stopping ...*Host) (check adminapi.StopCheck) {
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
		c.checkAssurance(assurance{what: via.Addr + " says that it is ok to stop", before: asked, copies: quorum.Replicas - 1, going: setOf(stopping)})
	}
	return check
}

// MayForget asks whether a host could be forgotten without force. If so, each row that it has must be on another.
func (c *Cluster) MayForget(via, h *Host) bool {
	asked := c.World.Elapsed()
	err := via.Do(func(ctx context.Context, n *node.Node) error { return n.Admin.CheckForget(ctx, h.ID) })
	if err == nil {
		c.checkAssurance(assurance{what: via.Addr + " would forget " + h.Addr, before: asked, copies: 1, going: h.bit()})
	}
	return err == nil
}

// checkHoles checks a list of holes. No saved row of one may be on a disk that no fault has touched. If all nodes answered, each
// saved row that went with disks which were wiped before the question must be in a hole, a doubt or an accepted loss, unless
// its shard is said to be unsettled.
func (c *Cluster) checkHoles(asked time.Duration, via *Host, listed adminapi.Holes) {
	if len(listed.Holes) == 0 && c.harm.struck == 0 {
		return
	}
	c.Stats.Events["holes checked"]++
	copies, horizon, empty, table := c.auditWith(auditor{listedOnly: true}), c.horizon(), c.emptiedBefore(asked), c.Table()
	for _, r := range c.ledger.rows {
		if r.saved >= asked || r.mayBePurged() || r.day() < horizon {
			continue
		}
		inHole := slices.ContainsFunc(listed.Holes, func(h adminapi.Hole) bool { return h.Day == r.day() && r.isIn(h.Extent) })
		switch sound, rec := copies[r]&^r.struck&^c.harm.failing, table.At(r.series.Key); {
		case inHole && len(r.writes) == 1 && !r.destroyed && len(c.hostsIn(sound)) > 0: // a row that was sent again is in several writes
			c.Failf("%s lists a hole, but %v have %v", via, c.hostsIn(sound), r)
		case inHole || copies[r] != 0 || r.struck == 0 || r.struck&^empty != 0 || len(listed.Silent) > 0:
		case slices.ContainsFunc(listed.Unsettled, func(keys extent.Range) bool { return keys.Contains(r.series.Key) }):
		case rec != nil && !doubted(rec, r) && !r.isIn(rec.Accepted(r.day())):
			c.Failf("%s lists no hole, but no disk has %v", via, r)
		}
	}
}

// checkDrained checks the nodes of which status says that they hold nothing. One that a fault has struck may have an old disk, and not have told yet.
func (c *Cluster) checkDrained(asked time.Duration, status adminapi.Status) {
	for _, n := range status.Nodes {
		if h := c.Host(n.ID); h != nil && n.Draining && n.Drained() && status.Shards > 0 && c.harm.struck&h.bit() == 0 {
			c.checkAssurance(assurance{what: h.Addr + " is said to be drained", before: asked, copies: quorum.Replicas - 1, going: h.bit()})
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
	c.checkAssurance(assurance{what: h.Addr + " is ready again", before: started + 1, copies: quorum.Replicas, excused: excused, holes: true})
}

// assurance is a node's word that the rows saved before a time have so many copies.
type assurance struct {
	what   string
	before time.Duration
	copies int
	// going, if set, limits it to the rows of these hosts, and to the other copies.
	going hostSet
	// excused is the hosts that it takes to have their copies, and holes says that it leaves out rows that nobody can read.
	excused hostSet
	holes   bool
}

// mayBeReadOn reports whether a host has a durable copy of the row that it has no excuse for not reading.
func (r *Row) mayBeReadOn(h *Host) bool {
	harm := h.cluster.harm
	return !h.Serving() || h.holds(r) || (harm.failing|harm.struck)&h.bit() == 0
}

// checkAssurance gives the benefit of the doubt to hosts that a fault may have struck unnoticed: all but those wiped before the assurance's time.
func (c *Cluster) checkAssurance(cl assurance) {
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
