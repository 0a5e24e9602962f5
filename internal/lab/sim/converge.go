package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Status polls begin firstPoll apart, and slow down to lastPoll.
const (
	firstPoll = 100 * time.Millisecond
	lastPoll  = 5 * time.Second
)

// Status asks a node about the whole cluster. If the answer is that every row has three copies, that is checked.
func (c *Cluster) Status(via *Host) (status adminapi.Status) {
	asked, before, crowded := c.World.Elapsed(), c.auditAfterDrains(), c.auditIfCrowded()
	c.statusCalls++
	defer func() { c.statusCalls-- }()
	if err := via.operate(func(ctx context.Context, n *node.Node) error {
		status = n.Admin.Status(ctx)
		return nil
	}); err != nil {
		return adminapi.Status{Reasons: []string{err.Error()}}
	}
	c.World.Tracef("status via %s: converged=%t wants=%d %q", via, status.Converged, status.Wants, status.Reasons)
	c.checkDrained(asked, status)
	if status.ThreeCopies {
		c.checkThreeCopies(asked, before, crowded, via, status)
	} else if status.Converged {
		c.Failf("%s says that the cluster has converged without three copies", via)
	}
	return status
}

// Holes asks a node for the cluster's holes and doubts, and checks the answer. A node that is down lists none.
func (c *Cluster) Holes(via *Host) (holes adminapi.Holes) {
	asked := c.World.Elapsed()
	err := via.Do(func(ctx context.Context, n *node.Node) (err error) {
		holes, err = n.Admin.Holes(ctx)
		return err
	})
	if err == nil {
		c.checkHoles(asked, via, holes)
	}
	return holes
}

// Converge starts every node and leaves the cluster alone, but for a scrub of
// damaged disks and for accepting the holes and doubts that faults have earned.
// Within the Deadline it must report that it has converged (P5), and then each
// member of each shard must durably have every saved row that was not destroyed.
func (c *Cluster) Converge() { c.convergeSince(c.World.Elapsed()) }

// convergeSince is Converge for faults that stopped at an earlier time, from which the Deadline counts.
func (c *Cluster) convergeSince(began time.Duration) {
	for _, h := range c.Hosts {
		h.Start()
	}
	for _, h := range c.hostsIn(c.harm.struck) {
		var retry sched.Backoff // a damaged file may stay unlisted for a lease, and each try reads all the others
		c.awaitSince(began, h.Addr+" has scrubbed", func() bool {
			c.Control.identifyIfNeeded()
			serving, seen := h.Serving(), h.scrubHarm()
			if serving && !seen {
				c.Sleep(retry.Next(pollEvery, time.Second))
			}
			return seen
		})
	}
	for pause := firstPoll; ; pause = min(pause+pause/4, lastPoll) {
		c.Sleep(pause)
		c.Control.identifyIfNeeded()
		via, asked := pick(c.rand, c.Hosts...), c.World.Elapsed()
		status := c.Status(via)
		if c.overdue(began) {
			c.traceNodes()
			c.Failf("P5: not converged %v after the faults stopped: %q", Deadline, status.Reasons)
		}
		if status.Converged {
			c.Stats.SlowestHeal = max(c.Stats.SlowestHeal, c.World.Elapsed()-began)
			c.checkReplicas(asked, via)
			break
		}
		if status.Holes+status.Doubts > 0 && (c.World.Chance(0.4) || !c.salvageOne(via)) {
			c.acceptLosses(via)
		}
	}
}

// scrubHarm scrubs a host, and reports whether the scrub could see every part that a
// fault has damaged. It cannot see one that a flush, merge or fetch has yet to list.
func (h *Host) scrubHarm() (seen bool) {
	err := h.Do(func(ctx context.Context, n *node.Node) error {
		unseen := maps.Clone(h.cluster.harm.parts[h.ID])
		for _, p := range n.Store.Parts() {
			delete(unseen, p.File)
		}
		_, err := n.Store.Scrub(ctx)
		seen = !slices.ContainsFunc(n.Store.Parts(), func(p store.PartStatus) bool { return unseen[p.File] }) &&
			!slices.ContainsFunc(objectsOn(h.Disk), func(o object) bool { return unseen[o.Name] })
		return err
	})
	return err == nil && seen
}

// traceNodes traces what each node believes, to explain a cluster that is stuck.
func (c *Cluster) traceNodes() {
	for _, h := range c.Hosts {
		if !h.Serving() {
			c.World.Tracef("%s is not serving", h)
			continue
		}
		view := h.Node.View
		for _, shelf := range view.MyShelves() {
			c.World.Tracef("%s has %+v, and holds %v", h, *shelf, h.Node.Store.Held(shelf.Keys, extent.MinDay, view.PastDays().Open-1))
		}
		for _, rec := range view.Mine() {
			c.World.Tracef("%s has %v: members %+v, move %+v, former %v; awaits %v", h, rec, rec.Members, rec.Move, rec.Former, view.Awaited(rec))
			for _, cell := range h.Node.Store.Cells(rec.Keys, extent.MinDay, extent.MaxDay) {
				c.World.Tracef("    %v holds %v and wants %v", cell.Day, cell.Held, cell.Known.Extent.Subtract(cell.Held))
			}
		}
	}
}

// checkReplicas checks that the members have every row that was saved before a status call.
func (c *Cluster) checkReplicas(asked time.Duration, via *Host) {
	copies, horizon, table, history := c.audit(), c.horizon(), c.Table(), c.PastDays()
	for _, r := range c.ledger.rows {
		if r.saved >= asked || r.destroyed || r.mayBePurged() || r.day() < horizon {
			continue
		}
		// A move may have ended since the call, so a former holder can count for a member.
		holders := c.holdersOf(table.At(r.series.Key)) | c.shelfHolders(history, r)
		if (copies[r] & holders).len() < 3 {
			c.Failf("P5: %s says that the cluster has converged, but of %v only %v have %v", via, c.hostsIn(holders), c.hostsIn(copies[r]), r)
		}
	}
}

func (c *Cluster) holdersOf(rec *quorum.Record) (holders hostSet) {
	for _, id := range rec.Holders() {
		if h := c.Host(id); h != nil {
			holders |= h.bit()
		}
	}
	return holders
}

// acceptLosses does what an operator would, after checking that faults explain each hole and doubt.
func (c *Cluster) acceptLosses(via *Host) {
	holes := c.Holes(via)
	var ids []string
	for _, hole := range holes.Holes {
		// Even a single disk may take with it the only copy of a write that was never saved.
		if c.harm.struck == 0 {
			c.Failf("a hole, though nothing was destroyed: %+v", hole)
		}
		c.note("hole accepted", hole.Day, hole.Extent, hole.Answers)
		ids = append(ids, hole.ID)
	}
	for _, doubt := range holes.Doubts {
		// A node that has not heard of an acceptance, and reaches no member, still lists the doubt.
		if !slices.Contains(c.doubts, doubt.ID) {
			if !c.explains(doubt) {
				c.Failf("a doubt that no harm to the nodes which it names explains: %+v", doubt)
			}
			c.doubts = append(c.doubts, doubt.ID)
		}
		if dismissible(doubt) && !c.harm.putBack && c.harm.unreliable == 0 && c.World.Chance(0.7) {
			c.dismiss(via, doubt)
			continue
		}
		if c.World.Chance(0.6) {
			c.narrow(via, doubt)
			continue
		}
		c.note("doubt accepted", doubt.Cause)
		ids = append(ids, doubt.ID)
	}
	if len(ids) > 0 {
		err := c.Accept(via, adminapi.AcceptRequest{IDs: ids})
		c.World.Tracef("accepted: %v", err) // what is still open is accepted at the next poll
	}
}

// explains reports whether the policies raise a doubt for what has happened to the very nodes that it names.
func (c *Cluster) explains(doubt adminapi.Doubt) bool {
	var named hostSet
	for number := range c.machines {
		if slices.Contains(doubt.Nodes, hostID(number)) {
			named |= 1 << number
		}
	}
	lost, marked := named&c.harm.forgetful, c.harm.forgetful|c.harm.unchecked
	switch {
	case (named & marked).len() >= 2: // rule 9
		return true
	case c.harm.forgotten && slices.ContainsFunc(doubt.Nodes, func(id quorum.NodeID) bool { return slices.Contains(c.forgotten, id) }):
		return true
	case c.harm.controlLost && named&marked != 0 && marked.len() >= 2: // a rebuild names only those that disagree with it
		return true
	}
	return lost != 0 && named&c.harm.unsealed&^lost != 0 && dismissible(doubt) // rule 14
}

// AwaitTidy waits until nothing is left over: no former holder, no move, no closed row
// away from its keepers, and no file in a bucket that its node does not list.
func (c *Cluster) AwaitTidy() { c.tidySince(c.World.Elapsed()) }

func (c *Cluster) tidySince(began time.Duration) {
	for ; ; c.Sleep(time.Second) {
		mess := c.mess()
		if c.overdue(began) {
			c.traceNodes()
			c.Failf("not tidy after %v: %s", Deadline, mess)
		}
		if mess == "" {
			return
		}
	}
}

func (c *Cluster) mess() string {
	for _, rec := range c.Table() {
		if rec.Move != nil || len(rec.Former) > 0 {
			return fmt.Sprintf("%v has the move %+v and former holders %v", rec, rec.Move, rec.Former)
		}
	}
	for _, h := range c.Hosts {
		listed := byObject(h.Node.Store.Parts())
		for _, file := range objectsOn(h.Disk) {
			if file.Name == owner.BucketFile {
				continue
			}
			if c.Stats.Events["bad disk"] > 0 && strings.HasSuffix(file.Name, ".upload") && slices.Contains(h.found, file.Entry) {
				continue // an upload that a start could not remove waits for the next
			}
			if c.lossAccepted() && slices.Contains(h.Node.Store.Unread(), file.file) {
				continue // it may have the lost rows
			}
			if p := listed[file.Name]; p == nil || (p.Quarantined && !c.lossAccepted() && knowsDay(h, p.Day)) {
				return fmt.Sprintf("%s still has %s", h, file.Name)
			}
		}
	}
	return c.misplaced()
}

// knowsDay reports whether a node knows of any write on a day. If not, it cannot
// tell that a file with no readable footer is covered, and keeps it until it expires.
func knowsDay(h *Host, day extent.Day) bool { return len(h.Node.Store.Cells(extent.All, day, day)) > 0 }

func (c *Cluster) lossAccepted() bool {
	return c.Stats.Events[acceptance] > 0
}

// verify has the nodes compare their rows, as an operator would. The disks have
// just been audited, so a mismatch is a false alarm.
func (c *Cluster) verify() {
	result := c.Verify(pick(c.rand, c.Hosts...))
	if !result.Done || slices.ContainsFunc(result.Problems, func(p verify.Problem) bool { return p.Kind == verify.Mismatch }) {
		c.Failf("verify: %+v", result)
	}
}

// CloseHarm has the harm done so far excuse nothing more. A row that three nodes hold again counts like any other, even if its loss was accepted.
func (c *Cluster) CloseHarm() {
	for _, r := range c.ledger.rows {
		lacks := func(h *Host) bool { return !h.Serving() || !h.holds(r) }
		r.struck, r.destroyed = 0, r.destroyed && len(slices.DeleteFunc(slices.Clone(c.Hosts), lacks)) < quorum.Replicas
	}
	c.harm = harm{}
	if c.replaced != nil && c.replaced.Active() { // nodes may still register there, and their successor has yet to meet those starts
		c.harm.unchecked = setOf(c.Hosts)
	}
}

// controlHearsAll reports whether every host is in touch with a control that is not being rebuilt.
func (c *Cluster) controlHearsAll() bool {
	var overview *wire.Overview
	err := c.Hosts[0].operate(func(ctx context.Context, n *node.Node) (err error) {
		overview, err = member.CallControl(ctx, n.Session, wire.GetOverview, &wire.Empty{})
		return err
	})
	return err == nil && !overview.Rebuilding && !slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		return !slices.ContainsFunc(overview.Nodes, func(n wire.NodeOverview) bool { return n.Node.ID == h.ID && n.Live })
	})
}

// Settle converges a cluster that no client is using, all within one Deadline. Afterwards every node must
// serve a write and whole answers, and the harm done so far excuses nothing more.
func (c *Cluster) Settle() { c.settleSince(c.World.Elapsed()) }

// settleSince is Settle for faults that stopped at an earlier time.
func (c *Cluster) settleSince(began time.Duration) {
	c.convergeSince(began)
	if c.harm.controlLost {
		// Only the nodes can show that control has lost data, so that fault has not had its effect until control has heard them.
		c.awaitSince(began, "control hears every node", c.controlHearsAll)
		c.convergeSince(began)
	}
	c.awaitSince(began, "every node serves and control answers", func() bool {
		if slices.ContainsFunc(c.Hosts, func(h *Host) bool { return !h.Serving() || h.Node.Unready() != nil }) {
			return false
		}
		control := c.Status(c.Hosts[0]).Control
		return control.Up && !control.Rebuilding
	})
	// A damaged file that is only waiting to be deleted could come back at a start.
	if c.harm.struck != 0 || c.World.Chance(0.2) {
		c.tidySince(began)
	}
	if c.World.Chance(0.2) {
		c.verify()
	}
	c.decidePolicies()
	c.CloseHarm()
	for _, h := range slices.Clone(c.Hosts) {
		sent := c.randomRows()
		err := c.Write(h, sent)
		if err != nil && strings.Contains(err.Error(), store.ErrPurged.Error()) {
			// The HTTP front rejects the rows of hidden days. One may have been purged while the write was under way.
			line := h.Node.View.PurgeLine()
			if c.replaced != nil { // that control may have had days purged that the present one only hides
				line = h.Node.View.Horizon()
			}
			sent = slices.DeleteFunc(sent, func(r *Row) bool { return r.day() < line })
			err = c.Write(h, sent)
		}
		if errors.Is(err, errDeletedMeanwhile) { // this write has told the node of the deletion, so its repetition is saved
			err = c.Write(h, sent)
		}
		if err != nil {
			c.Failf("%s refused a write after the cluster had converged: %w", h, err)
		}
		err = c.QueryAll(h, false)
		if err != nil && (!errors.Is(err, errPartial) || !c.lossAccepted()) {
			c.Failf("%s gave no whole answer after the cluster had converged: %w", h, err)
		}
	}
}
