package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A start with no seal does not wait for the witnesses with which its node may have lodged a count. Control asks the rest when
// they return, and then does what it would have done at that start (rules 9 and 14). While they may have every copy of a
// count, the node is unwitnessed: it works, but takes no proof from a partner that may have lost the same writes.

const (
	// askWitnessesEvery is the pause between two rounds of questions, and witnessesAtOnce the width of one.
	askWitnessesEvery = time.Second
	witnessesAtOnce   = 64
)

// openStarts returns those of a node, once it has made a start with no seal.
func (s *state) openStarts(old *nodeEntry, reg *wire.Registration) []wire.OpenStart {
	id := reg.Node.ID
	o := wire.OpenStart{
		Last: wire.LodgedCount{Node: id, Disk: reg.Disk, Generation: s.Generation, Start: old.Start, Commits: reg.Commits},
		Seen: min(reg.Seen, s.Epoch), Unheard: slices.Clip(reg.Unheard),
	}
	for _, w := range s.witnessesSince(reg) { // an old disk has an old roster
		if len(reg.Heard)+len(reg.Unheard)+len(reg.Relieved) > 0 && !slices.Contains(reg.Heard, w.ID) && !slices.Contains(o.Unheard, w.ID) {
			o.Unheard = append(o.Unheard, w.ID)
		}
	}
	for _, r := range s.involving[id] {
		if r.Member(id) != nil {
			seat := wire.PastSeat{Keys: r.Keys}
			for i, m := range r.Members {
				seat.Members[i] = m.Node
			}
			o.Seats = append(o.Seats, seat)
		}
	}
	if o.Closed() || old.forgetting(reg) != "" || old.uncounted() { // such a start is marked anyway
		return old.Open
	}
	open := append(slices.Clip(old.Open), o)
	if len(open) <= wire.KeptStarts {
		return open
	}
	// The latest goes, since a witness that stays away has no count from a later start. But one that suspends the node stays if it can.
	drop := wire.KeptStarts
	for i, o := range open {
		if !s.suspends(o) {
			drop = i
		}
	}
	return slices.Delete(open, drop, drop+1)
}

// suspends reports whether an open start is known to have been on an old disk, or has unheard witnesses that may have every copy of a count.
func (s *state) suspends(o wire.OpenStart) bool {
	var silent []quorum.Node
	for _, id := range o.Unheard {
		if entry := s.nodes[id]; entry != nil && !entry.Node.Forgotten {
			silent = append(silent, entry.Node)
		}
	}
	return o.Lodged > 0 || !quorum.OneFaultSilences(silent, s.roster())
}

// suspension returns what keeps a node from proof.
func (s *state) suspension(id quorum.NodeID) (held wire.Suspension) {
	held.Postponed = s.nodes[id].Postponed
	for _, o := range s.nodes[id].Open {
		if s.suspends(o) {
			held.Unwitnessed = append(held.Unwitnessed, o)
		}
	}
	return held
}

// recallSuspension takes back, in a rebuild, the questions that a running node was told of.
func (d *draft) recallSuspension(entry *nodeEntry, held wire.Suspension) {
	entry.Postponed = entry.Postponed.Union(held.Postponed)
	for _, o := range held.Unwitnessed {
		if !slices.ContainsFunc(entry.Open, func(own wire.OpenStart) bool { return own.Last == o.Last }) {
			entry.Open, entry.Unsealed = append(slices.Clip(entry.Open), o), d.Epoch
		}
	}
}

// question asks a witness for the counts that a node has lodged with it.
type question struct {
	node, witness quorum.NodeID
	answered      bool
	counts        []wire.LodgedCount
}

// askWitnesses closes the open starts, as their witnesses return, makes the postponed changes, and ends the doubts that alibis clear, until ctx ends.
func (t *term) askWitnesses(ctx context.Context) {
	for sched.Sleep(ctx, t.Runtime, askWitnessesEvery) {
		s := t.state.Load()
		questions, due := t.questions(s)
		if !due {
			continue
		}
		_ = sched.Each(t.Runtime, len(questions), witnessesAtOnce, func(i int) error {
			asking, cancel := t.Runtime.WithTimeout(ctx, wire.AskTimeout)
			defer cancel()
			q := &questions[i]
			if witness := s.nodes[q.witness]; witness == nil || witness.Node.Forgotten {
				q.answered = true
			} else if reply, err := wire.Collect.Call(asking, t.Endpoint, rpc.Address(witness.Node), &q.node); err == nil {
				q.answered, q.counts = true, append([]wire.LodgedCount{reply.LodgedCount}, reply.Earlier...)
			}
			return nil
		})
		_, _ = t.amend(ctx, func(d *draft) error { // after a failure, the next round asks again
			for _, q := range questions {
				if q.answered {
					d.hearWitness(q, s.nodes[q.node].Open)
				}
			}
			for _, id := range d.ids {
				d.markOldStarts(id)
				d.makePostponed(id)
			}
			d.clearDoubts()
			return nil
		})
	}
}

// questions returns those that may get an answer now, and whether there is anything to do.
func (t *term) questions(s *state) (questions []question, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range s.table {
		due = due || slices.ContainsFunc(r.Doubts, func(doubt quorum.Doubt) bool { return t.cleared(s, doubt) })
	}
	for _, id := range s.ids {
		var unheard []quorum.NodeID
		due = due || len(s.nodes[id].Postponed) > 0
		for _, o := range s.nodes[id].Open {
			unheard, due = append(unheard, o.Unheard...), due || o.Lodged > 0
		}
		slices.Sort(unheard)
		for _, w := range slices.Compact(unheard) {
			if entry := s.nodes[w]; entry == nil || entry.Node.Forgotten || t.presence(w).live(t.Runtime.Uptime()) {
				questions = append(questions, question{node: id, witness: w})
			}
		}
	}
	return questions, due || len(questions) > 0
}

// hearWitness applies an answer to the starts that were open when it was asked for.
func (d *draft) hearWitness(q question, asked []wire.OpenStart) {
	entry := d.editNode(q.node)
	entry.Open = slices.Clone(entry.Open)
	for i, o := range entry.Open {
		if !slices.ContainsFunc(asked, func(a wire.OpenStart) bool { return a.Last == o.Last }) {
			continue
		}
		o.Unheard = slices.DeleteFunc(slices.Clone(o.Unheard), func(id quorum.NodeID) bool { return id == q.witness })
		for _, count := range q.counts {
			if count.SameStart(o.Last) && count.Commits > o.Last.Commits {
				d.term.Log.Warn("a witness shows that a node has started on an old copy of its disk", "node", q.node, "witness", q.witness)
				o.Lodged, o.Unheard = count.Commits, nil
			}
		}
		entry.Open[i] = o
	}
	entry.Open, d.told[q.node] = slices.DeleteFunc(entry.Open, wire.OpenStart.Closed), true
}

// markOldStarts acts on a node's starts that have turned out to be on an old disk. A record that may not change yet waits for a later call.
func (d *draft) markOldStarts(id quorum.NodeID) {
	open := d.nodes[id].Open
	if !slices.ContainsFunc(open, func(o wire.OpenStart) bool { return o.Lodged > 0 }) {
		return
	}
	open = slices.Clone(open)
	var marked bool
	for i, o := range open {
		open[i].Seats = slices.DeleteFunc(slices.Clone(o.Seats), func(seat wire.PastSeat) bool {
			records := slices.Clone(d.table.Overlapping(seat.Keys))
			if o.Lodged == 0 || d.checkConfirmed(records...) != nil {
				return false
			}
			for _, r := range records {
				d.edit(r, func(r *quorum.Record) { d.markLate(r, o, seat) })
			}
			marked = true
			return true
		})
	}
	if marked {
		d.editNode(id).Open = slices.DeleteFunc(open, wire.OpenStart.Closed)
	}
}

// markLate marks a member for an earlier start on an old disk. It may have been proven since by a partner that had lost the same writes.
// So there is a doubt if a partner has had a start with no seal since the time of that disk.
func (d *draft) markLate(r *quorum.Record, o wire.OpenStart, seat wire.PastSeat) {
	const cause = "started on an old copy of its disk"
	id := o.Last.Node
	disk := quorum.Disk{Node: id, ID: o.Last.Disk, Start: o.Last.Start, Commits: o.Lodged}
	if r.Member(id) != nil {
		d.mark(r, id, lapse{cause: cause, lost: disk})
	}
	for i := range r.Members {
		for _, other := range slices.Compact([]quorum.NodeID{seat.Members[i], r.Members[i].Node}) {
			if entry := d.nodes[other]; other != id && entry != nil && entry.Unsealed > o.Seen {
				d.doubt(r, fmt.Sprintf("%s %s, and the disk of %s may be old", id, cause, other), id, other)
				addLost(&r.Doubts[0], []quorum.LostDisk{
					{Seat: slices.Index(seat.Members[:], id), Disk: disk},
					{Seat: i, Disk: quorum.Disk{Node: other}, Unchecked: true},
				})
			}
		}
	}
}
