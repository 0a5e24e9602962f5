package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A start with no seal does not wait for ever for the partners with which its node may have lodged a count.
// Control asks the rest when they return, and then does what it would have done at that start (rules 9 and 14).

const (
	// askWitnessesEvery is the pause between two rounds of questions, and witnessesAtOnce the width of one.
	askWitnessesEvery = time.Second
	witnessesAtOnce   = 64
)

// openStart is a start with no seal whose disk a partner may yet show to have been an old copy.
type openStart struct {
	// Last names the start before it, with the count of commits that this one found on the disk.
	Last wire.LodgedCount `cbor:"1,keyasint"`
	// Seen is the epoch that the disk remembered. Whatever it had lost was written later.
	Seen    quorum.Epoch    `cbor:"2,keyasint"`
	Unheard []quorum.NodeID `cbor:"3,keyasint,omitempty"`
	// Lodged is the higher count that a partner has shown, or 0.
	Lodged uint64 `cbor:"4,keyasint,omitempty"`
	// Seats are those that the node had, less any that have been marked for it since.
	Seats []pastSeat `cbor:"5,keyasint"`
}

// pastSeat is a shard as it was at a start.
type pastSeat struct {
	_       struct{} `cbor:",toarray"`
	Keys    extent.Range
	Members [quorum.Replicas]quorum.NodeID
}

func (o openStart) closed() bool { return len(o.Seats) == 0 || (o.Lodged == 0 && len(o.Unheard) == 0) }

// openStarts returns those of a node, once it has made a start with no seal.
func (s *state) openStarts(old *nodeEntry, reg *wire.Registration) []openStart {
	id := reg.Node.ID
	o := openStart{
		Last: wire.LodgedCount{Node: id, Disk: reg.Disk, Generation: s.Generation, Start: old.Start, Commits: reg.Commits},
		Seen: min(reg.Seen, s.Epoch), Unheard: reg.Unheard,
	}
	for _, r := range s.involving[id] {
		if r.Member(id) != nil {
			seat := pastSeat{Keys: r.Keys}
			for i, m := range r.Members {
				seat.Members[i] = m.Node
			}
			o.Seats = append(o.Seats, seat)
		}
	}
	// The earliest are kept, since a partner that stays away has no count from a later start.
	if o.closed() || old.forgetting(reg) != "" || len(old.Open) >= wire.KeptStarts {
		return old.Open
	}
	return append(slices.Clip(old.Open), o)
}

// question asks a witness for the counts that a node has lodged with it.
type question struct {
	node, witness quorum.NodeID
	answered      bool
	counts        []wire.LodgedCount
}

// askWitnesses closes the open starts, as their witnesses return, until ctx ends.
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
			}
			return nil
		})
	}
}

// questions returns those that may get an answer now, and whether there is anything to do.
func (t *term) questions(s *state) (questions []question, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range s.ids {
		var unheard []quorum.NodeID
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
func (d *draft) hearWitness(q question, asked []openStart) {
	entry := d.editNode(q.node)
	entry.Open = slices.Clone(entry.Open)
	for i, o := range entry.Open {
		if !slices.ContainsFunc(asked, func(a openStart) bool { return a.Last == o.Last }) {
			continue
		}
		o.Unheard = slices.DeleteFunc(slices.Clone(o.Unheard), func(id quorum.NodeID) bool { return id == q.witness })
		for _, count := range q.counts {
			if count.SameStart(o.Last) && count.Commits > o.Last.Commits {
				d.term.Log.Warn("a partner shows that a node has started on an old copy of its disk", "node", q.node, "partner", q.witness)
				o.Lodged, o.Unheard = count.Commits, nil
			}
		}
		entry.Open[i] = o
	}
	entry.Open = slices.DeleteFunc(entry.Open, openStart.closed)
}

// markOldStarts acts on a node's starts that have turned out to be on an old disk. A record that may not change yet waits for a later call.
func (d *draft) markOldStarts(id quorum.NodeID) {
	open := d.nodes[id].Open
	if !slices.ContainsFunc(open, func(o openStart) bool { return o.Lodged > 0 }) {
		return
	}
	open = slices.Clone(open)
	var marked bool
	for i, o := range open {
		open[i].Seats = slices.DeleteFunc(slices.Clone(o.Seats), func(seat pastSeat) bool {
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
		d.editNode(id).Open = slices.DeleteFunc(open, openStart.closed)
	}
}

// markLate marks a member for an earlier start on an old disk. It may have been proven since by a partner that had lost the same writes.
// So there is a doubt if a partner has had a start with no seal since the time of that disk.
func (d *draft) markLate(r *quorum.Record, o openStart, seat pastSeat) {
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
