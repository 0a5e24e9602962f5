package control

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// lapse is why a member may know less than it did.
type lapse struct {
	// cause completes a sentence that begins with the node's id. It is empty if there is no lapse.
	cause string
	// lost is the disk that knew more, if control can name it.
	lost quorum.Disk
	// displaced, unchecked and alibi are those of quorum.Member.
	displaced, unchecked bool
	alibi                *quorum.Alibi
}

// lastDisk names the disk of the node's latest start, as far as control can.
func (n *nodeEntry) lastDisk() quorum.Disk {
	if n.Disk == 0 {
		return quorum.Disk{} // it may have had a mark for another node's loss, of which no witness knew
	}
	if n.uncounted() {
		return quorum.Disk{Node: n.Node.ID}
	}
	return quorum.Disk{Node: n.Node.ID, ID: n.Disk, Start: n.Start, Commits: n.Commits, Stopped: n.Stop != nil}
}

// lapseOf judges a start against the one before it (rules 8 and 9).
func (n *nodeEntry) lapseOf(reg *wire.Registration) lapse {
	l := lapse{cause: n.forgetting(reg), lost: n.lastDisk(), displaced: n.displacedBy(reg)}
	switch {
	case l.cause != "":
		return l
	case n.wasAhead(reg.Seen):
		return lapse{cause: "had seen more than control remembers", displaced: l.displaced, unchecked: true}
	case n.uncounted():
		return lapse{cause: "started on a disk that control, having lost its data, cannot tell from an old copy", unchecked: true}
	}
	return lapse{}
}

// unsealed is the lapse of a member whose disk nobody is left to bear out (rule 14).
func unsealed(id quorum.NodeID) lapse {
	return lapse{cause: "restarted without a seal, so that its disk may be an old copy,", lost: quorum.Disk{Node: id}, unchecked: true}
}

// lapseIn is lapseOf for one shard.
func (n *nodeEntry) lapseIn(r *quorum.Record, reg *wire.Registration) lapse {
	l, me := n.lapseOf(reg), r.Member(reg.Node.ID)
	remembered := slices.ContainsFunc(reg.Shards, func(ref quorum.Ref) bool { return ref.Keys.Overlaps(r.Keys) })
	switch {
	case l.cause != "" || me == nil:
	case !me.Forgetful && reg.Formed && !remembered:
		// A member stores a record before it takes the seat. So it has since left and given up its rows, or has an old disk.
		return lapse{cause: "started on a disk that does not remember the shard", lost: quorum.Disk{Node: me.Node}}
	case besideDisplaced(r, me):
		return unsealed(me.Node)
	}
	return l
}

// mark makes a member forgetful, and records a doubt if another already is (rule 9).
// If both are displaced, the doubt halts the shard (rule 13).
func (d *draft) mark(r *quorum.Record, id quorum.NodeID, l lapse) {
	me := r.Member(id)
	noteLoss(me, l.lost)
	me.Unchecked, me.Alibi = l.unchecked && (me.Unchecked || !me.Forgetful), l.alibi
	me.Forgetful, me.Excused, me.Displaced = true, false, me.Displaced || l.displaced
	// In the order of their ids, so that shards with the same members give one incident the same cause.
	byID := func(a, b quorum.Member) int { return cmp.Compare(a.Node, b.Node) }
	var cause string
	for _, other := range slices.SortedFunc(slices.Values(r.Members[:]), byID) {
		if other.Node == id || !other.Forgetful {
			continue
		}
		if !other.Unchecked {
			cause = fmt.Sprintf("%s %s before %s had recovered from losing data", id, l.cause, other.Node)
		} else if cause == "" {
			cause = fmt.Sprintf("%s %s, and the disk of %s may be old", id, l.cause, other.Node)
		}
		d.doubt(r, cause, id, other.Node)
		if me.Displaced && other.Displaced {
			r.Doubts[0].Until = quorum.Endless
		}
	}
}

// noteLoss records which disk a seat has lost. After two losses in a row, neither disk knows enough by itself,
// and only their node is kept.
func noteLoss(m *quorum.Member, lost quorum.Disk) {
	switch {
	case m.Forgetful && m.Lost.Node == lost.Node:
		m.Lost = quorum.Disk{Node: lost.Node}
	case m.Forgetful:
		m.Lost = quorum.Disk{}
	case m.Lost == quorum.Disk{}: // or the node was forgotten, and its id is now used again
		m.Lost = lost
	}
}

// doubt records that writes up to now may have been on the given nodes alone. It
// takes the place of any open doubt, whose times, nodes and disks it includes.
func (d *draft) doubt(r *quorum.Record, cause string, nodes ...quorum.NodeID) {
	doubt := quorum.Doubt{
		ID: r.Epoch, Until: d.lastRowTime(), Nodes: nodes, Cause: cause,
		Incident:   d.Writer + d.Serial, // random for each controller, and new for each of its transactions
		Remembered: slices.ContainsFunc(r.Members[:], keptKnowledge),
	}
	for seat, m := range r.Members {
		if m.Forgetful || m.Forgotten {
			lost := quorum.LostDisk{Seat: seat, Disk: m.Lost}
			if !m.Forgotten {
				lost.Unchecked, lost.Alibi = m.Unchecked, m.Alibi
			}
			doubt.Lost = append(doubt.Lost, lost)
		}
	}
	for _, open := range r.Doubts {
		doubt.Until, doubt.Nodes = max(doubt.Until, open.Until), append(doubt.Nodes, open.Nodes...)
		doubt.Remembered = doubt.Remembered && open.Remembered
		if len(open.Lost) == 0 { // an earlier release recorded it
			open.Lost = unnamedDisks()
		}
		addLost(&doubt, open.Lost)
	}
	slices.Sort(doubt.Nodes)
	doubt.Nodes = slices.Compact(doubt.Nodes)
	r.Doubts = []quorum.Doubt{doubt}
}

// doubtRecord is doubt for a record that may not be its shard's last. Nobody can say which disks would settle that.
func (d *draft) doubtRecord(r *quorum.Record, cause string, nodes ...quorum.NodeID) {
	d.doubt(r, cause, nodes...)
	addLost(&r.Doubts[0], unnamedDisks())
}

func keptKnowledge(m quorum.Member) bool {
	return !m.Partial && !m.Forgotten && (!m.Forgetful || m.Unchecked)
}

// unnamedDisks returns a loss in every seat that no disk can make good.
func unnamedDisks() []quorum.LostDisk {
	disks := make([]quorum.LostDisk, quorum.Replicas)
	for seat := range disks {
		disks[seat].Seat = seat
	}
	return disks
}

func addLost(doubt *quorum.Doubt, disks []quorum.LostDisk) {
	for _, disk := range disks {
		if !slices.ContainsFunc(doubt.Lost, func(own quorum.LostDisk) bool { return reflect.DeepEqual(own, disk) }) {
			doubt.Lost = append(doubt.Lost, disk)
		}
	}
}

func (t *term) dismiss(ctx context.Context, req *wire.DismissRequest) (*wire.Update, error) {
	s, err := t.amend(ctx, func(d *draft) error {
		for _, ref := range req.Doubts {
			if err := d.checkConfirmed(d.table.Overlapping(ref.Keys)...); err != nil {
				return err
			}
		}
		for _, ref := range req.Doubts {
			named := func(doubt quorum.Doubt) bool { return doubt.ID == ref.Epoch && doubt.Dismissible() }
			for _, r := range d.table.Overlapping(ref.Keys) { // an edit swaps one record in place
				if slices.ContainsFunc(r.Doubts, named) {
					d.edit(r, func(r *quorum.Record) { r.Doubts = slices.DeleteFunc(r.Doubts, named) })
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var records []*quorum.Record
	for _, ref := range req.Doubts {
		records = append(records, s.table.Overlapping(ref.Keys)...)
	}
	return t.update(s, records, s.Epoch), nil
}
