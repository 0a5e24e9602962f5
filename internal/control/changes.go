package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// change applies one of a node's proposals, unless it no longer fits.
func (d *draft) change(id quorum.NodeID, c wire.Change) {
	if c.Kind >= wire.LeftShelf {
		d.changeShelf(id, c)
		return
	}
	r := d.changeable(c.Shard)
	if r == nil {
		return
	}
	me := r.Member(id)
	gone := slices.IndexFunc(r.Members[:], func(m quorum.Member) bool { return m.Forgotten })
	switch {
	case c.Kind == wire.FinishMove && r.Joining(id):
		d.edit(r, func(r *quorum.Record) { finishMove(r, c.Shard.Epoch, d.nodes[id].Start) })
	case c.Kind == wire.ClearMark && me != nil && (me.Forgetful || me.Excused):
		if d.nodes[id].owesRefill() { // the node has stored the marked record, and its refill with it
			d.editNode(id).Lapsed = false
		}
		d.edit(r, func(r *quorum.Record) {
			me := r.Member(id)
			me.Forgetful, me.Displaced, me.Excused = false, false, false
			me.Unchecked, me.Lost, me.Alibi = false, quorum.Disk{}, nil
		})
	case c.Kind == wire.Excuse && me != nil && !me.Excused && gone >= 0:
		d.edit(r, func(r *quorum.Record) {
			r.Member(id).Excused = true
			peer := r.Members[gone].Node
			d.doubt(r, fmt.Sprintf("%s was forgotten while %s needed it to catch up", peer, id), id, peer)
		})
	case c.Kind == wire.Unsure && me != nil && !me.Forgetful:
		d.edit(r, func(r *quorum.Record) { d.mark(r, id, unsealed(id)) })
	case c.Kind == wire.Completed && me != nil && me.Partial:
		d.edit(r, func(r *quorum.Record) { r.Member(id).Partial = false })
	case c.Kind == wire.Stray && !r.Involves(id):
		d.edit(r, func(r *quorum.Record) { r.Former = append(r.Former, id) })
	case c.Kind == wire.Released && slices.Contains(r.Former, id) && !r.Awaits(id) && !r.Joining(id):
		d.edit(r, func(r *quorum.Record) { dropFormer(r, id) })
	case c.Kind == wire.Recovered:
		d.edit(r, func(r *quorum.Record) {
			for i, loss := range r.Losses {
				r.Losses[i].Recovered = loss.Recovered.Union(loss.Extent.Intersect(c.Writes.On(loss.Day)))
			}
		})
	}
}

// finishMove is the second of rule 6's epochs.
func finishMove(r *quorum.Record, since quorum.Epoch, start uint64) {
	move := *r.Move
	seat := r.Member(move.Leaving)
	if !seat.Forgotten {
		r.Former = append(r.Former, move.Leaving)
	}
	*seat = quorum.Member{Node: move.Joining, Since: since, For: move.For, Fence: start, Partial: move.For != ""}
	// A joiner that another seat was kept for is home; that seat now waits for the leaver.
	for i := range r.Members {
		if m := &r.Members[i]; m.For == move.Joining {
			m.For, seat.For = seat.For, ""
		}
	}
	dropFormer(r, move.Joining)
	r.Move = nil
}

// dropFormer takes a node off the former holders, and keeps no seat for it.
func dropFormer(r *quorum.Record, id quorum.NodeID) {
	r.Former = slices.DeleteFunc(r.Former, func(n quorum.NodeID) bool { return n == id })
	for i := range r.Members {
		if r.Members[i].For == id {
			r.Members[i].For = ""
		}
	}
}

// take applies a planned step and reports whether it still fitted.
func (d *draft) take(step placement.Step) bool {
	old, move := d.changeable(step.Shard.Ref()), step.Move
	if old == nil || (move.Joining != "" && d.nodes[move.Joining].Node.Forgotten) {
		return false
	}
	if step.Action == placement.Join {
		return d.join(old.Ref(), step.With.Ref())
	}
	if step.Action == placement.Split { // rule 10
		var children []*quorum.Record
		for _, keys := range step.Pieces() {
			child := old.Clone()
			child.Keys, child.Epoch, child.Losses = keys, d.nextEpoch(), nil
			for _, loss := range old.Losses {
				addLoss(child, loss)
			}
			children = append(children, child)
		}
		d.replace(old, children...)
		return true
	}
	d.edit(old, func(r *quorum.Record) {
		switch step.Action {
		case placement.Begin:
			r.Move = &move
		case placement.Abandon:
			r.Move = nil
		case placement.Keep:
			r.Member(move.Joining).For = ""
			owner := d.editNode(move.Leaving)
			owner.Unseated = owner.Unseated.Union(extent.Ranges{r.Keys})
		case placement.Reseat:
			lost := r.Member(move.Leaving).Lost
			*r.Member(move.Leaving) = quorum.Member{Node: move.Joining, Since: r.Epoch, Fence: d.nodes[move.Joining].Start}
			dropFormer(r, move.Joining)
			d.mark(r, move.Joining, lapse{cause: "took the place of forgotten " + string(move.Leaving), lost: lost})
		case placement.Split, placement.Join:
		}
	})
	return true
}

// addLoss records the share of a loss that falls in r, unless r has it.
func addLoss(r *quorum.Record, loss quorum.Loss) bool {
	if loss.IsMark() {
		r.Mark(loss)
		return true
	}
	if !loss.Extent.IsEmpty() {
		if loss.Extent = loss.Extent.Clip(r.Keys).Subtract(r.Accepted(loss.Day)); loss.Extent.IsEmpty() {
			return false
		}
		loss.Recovered = loss.Recovered.Intersect(loss.Extent)
	}
	r.Losses = append(r.Losses, loss)
	return true
}

// accept records an operator's losses at the time now.
func (d *draft) accept(req *wire.AcceptRequest, now int64) error {
	for _, a := range req.Losses {
		if a.Loss.MinTime > a.Loss.MaxTime {
			return fmt.Errorf("%w: a loss's time range ends before it starts", wire.ErrRefused)
		}
		if a.Doubt == 0 && a.Loss.Extent.IsEmpty() {
			return fmt.Errorf("%w: a loss names neither writes nor a doubt", wire.ErrRefused)
		}
		if err := d.checkConfirmed(d.table.Overlapping(a.Shard.Keys)...); err != nil {
			return err
		}
	}
	for _, a := range req.Losses {
		if a.Loss.At = now; a.Loss.MaxTime == quorum.Endless {
			a.Loss.MaxTime = max(a.Loss.MinTime, d.lastRowTime())
		}
		for _, old := range slices.Clone(d.table.Overlapping(a.Shard.Keys)) {
			r := old.Clone()
			r.Doubts = slices.DeleteFunc(r.Doubts, func(doubt quorum.Doubt) bool { return doubt.ID == a.Doubt })
			if (a.Doubt == 0 || len(r.Doubts) < len(old.Doubts)) && addLoss(r, a.Loss) {
				r.Epoch = d.nextEpoch()
				d.replace(old, r)
			}
		}
	}
	return nil
}

// entryFor returns the entry of a node that an operator has named.
func (s *state) entryFor(id quorum.NodeID) (*nodeEntry, error) {
	if entry := s.nodes[id]; entry != nil {
		return entry, nil
	}
	return nil, fmt.Errorf("%w: the cluster has no node %q", wire.ErrRefused, id)
}

func (d *draft) drain(req *wire.DrainRequest) error {
	if _, err := d.entryFor(req.Node); err != nil {
		return err
	}
	others, machines := 0, map[quorum.Site]bool{}
	for id, n := range d.nodes {
		if id != req.Node && !n.Draining && !n.Node.Forgotten {
			others, machines[n.Node.Site()] = others+1, true
		}
	}
	if others < quorum.Replicas && !req.Undo {
		return fmt.Errorf("%w: only %d nodes would be left to hold %d replicas; add a node first", wire.ErrRefused, others, quorum.Replicas)
	}
	if old := d.nodes[req.Node]; len(machines) < quorum.Replicas && !machines[old.Node.Site()] && !old.Draining && !old.Node.Forgotten && !req.Undo {
		return fmt.Errorf("%w: only %d machines would be left to hold %d replicas; add a machine first", wire.ErrRefused, len(machines), quorum.Replicas)
	}
	if old := d.nodes[req.Node]; old.Draining == req.Undo && d.changedSince(req.Basis, old.Drained) {
		return wire.ErrLate
	}
	d.publishOrders() // even if nothing changes, since that must overtake an abandoned request too
	entry := d.editNode(req.Node)
	entry.Draining, entry.Drained = !req.Undo, d.Ordered
	return nil
}

func (d *draft) forget(id quorum.NodeID, live bool) error {
	entry, err := d.entryFor(id)
	if live && (entry == nil || !entry.Node.Forgotten) {
		return fmt.Errorf("%w: %s is running; drain it and stop it first", wire.ErrRefused, id)
	}
	if err != nil || entry.Node.Forgotten {
		return err
	}
	entry = d.editNode(id)
	entry.Node.Forgotten, entry.Node.Epoch = true, d.nextEpoch()
	d.strikeOffForgotten()
	d.forgetKeeper(id)
	d.publishOrders()
	return nil
}

// strikeOffForgotten takes the forgotten nodes off those records that may change. The rest wait for a later call.
func (d *draft) strikeOffForgotten() {
	for _, id := range d.ids {
		entry := d.nodes[id]
		if !entry.Node.Forgotten {
			continue
		}
		for _, r := range d.involving[id] {
			if me := r.Member(id); (me == nil || !me.Forgotten) && d.confirmed(r) {
				d.edit(r, func(r *quorum.Record) { strikeOff(r, id, entry.lastDisk()) })
			}
		}
	}
}

// strikeOff makes a record expect nothing more of a forgotten node, whose disk was last.
func strikeOff(r *quorum.Record, id quorum.NodeID, last quorum.Disk) {
	r.Move = nil
	dropFormer(r, id)
	if me := r.Member(id); me != nil && !me.Forgotten {
		noteLoss(me, last)
		me.Forgotten = true
	}
}

// An operator's request can arrive long after he has given it up. It therefore carries a basis, which
// was read from an Overview while he still waited. A request that is made in one call has none.

// changedSince reports whether something that was last changed at an epoch may have been changed after a basis.
// A rebuild forgets when things were changed, and a basis above the epoch is from a history that control has lost.
func (s *state) changedSince(basis *quorum.Epoch, changed quorum.Epoch) bool {
	return basis != nil && (max(changed, s.Founded) > *basis || *basis > s.Epoch)
}

// changes returns a count that rises whenever the node starts, or is drained or taken back. It is 0 for an unknown node.
func (n *nodeEntry) changes() uint64 {
	if n == nil {
		return 0
	}
	return n.Start + uint64(n.Drained)
}

// isLate reports whether the node to forget is not as the operator knew it.
func isLate(req *wire.ForgetRequest, entry *nodeEntry) bool {
	return req.Basis != nil && *req.Basis != entry.changes() && (entry == nil || !entry.Node.Forgotten)
}
