package shrinking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// releaseSteps has a former holder ask the members, delete its copy, and leave the record.
// One that gives up has changed nothing, so it needs no step.
func (m model) releaseSteps(s state, to visit) {
	d := s.release
	switch d.phase {
	case idle:
		m.beginRelease(s, to)
	case deciding:
		m.decideRelease(s, to)
	case dropping:
		m.delete(s, to)
	case reporting:
		if s.release = (drop{}); s.epoch == d.epoch {
			s.publish(record{members: s.records[s.epoch].members})
		}
		to(step{Format: "control takes %d off the record, if the epoch is the same", A: mover}, s)
	}
}

func (m model) beginRelease(s state, to visit) {
	r := s.recordOf(mover)
	if r.former.Has(mover) && r.joining == 0 && (!s.queued.Has(mover) || !m.keeps(syncFirst)) {
		s.release = drop{
			phase: deciding, epoch: s.epochs[mover], knew: s.knows.Has(mover), held: s.holds.Has(mover), waiting: r.members,
		}
		to(step{Format: "node %d begins a release", A: mover}, s)
	}
}

func (m model) decideRelease(s state, to visit) {
	d := s.release
	confirming := d.waiting & s.answerable(d.epoch) & s.proven
	if d.held && m.keeps(membersHold) {
		confirming &= s.holds
	}
	for n := range confirming.All {
		next := s
		next.release.waiting.Put(n, false)
		to(step{Format: "node %d confirms that it holds all that %d does", A: n, B: mover}, next)
	}
	enough := d.waiting == 0 || (d.waiting.Size() == 1 && !m.keeps(threeAnswers))
	if enough && (s.epochs[mover] == d.epoch || !m.keeps(sameEpoch)) {
		next := s
		next.release.phase = dropping
		to(step{Format: "node %d begins to delete", A: mover}, next)
	}
}

// delete drops what the node had when it asked. Rows that have come since then stay, and so stay known.
func (m model) delete(s state, to visit) {
	d := s.release
	st := step{Format: "node %d has deleted its copy", A: mover, Shows: search.Released}
	if s.holds.Has(mover) && d.held {
		s.loseRows(mover)
		if s.holds.Size() < 3-d.faults {
			st.Shows = search.TooFewCopies
		}
	}
	if d.knew && !s.holds.Has(mover) {
		s.knows.Put(mover, false)
	}
	s.release = drop{phase: reporting, epoch: d.epoch}
	to(st, s)
}

// forgetSteps has a node that the record does not name drop the shard's keys from known, but for what it holds.
func (m model) forgetSteps(s state, to visit) {
	d := s.forget
	switch d.phase {
	case idle:
		if s.knows.Has(mover) && !m.remembering(s.recordOf(mover)).Has(mover) {
			s.forget = drop{phase: deciding, epoch: s.epochs[mover]}
			to(step{Format: "node %d finds keys that are not its own", A: mover}, s)
		}
	case deciding:
		if s.forget.phase = dropping; s.epochs[mover] != d.epoch && m.keeps(forgetAtSameEpoch) {
			s.forget = drop{}
		}
		to(step{Format: "node %d checks its epoch", A: mover}, s)
	default:
		s.forget = drop{}
		s.knows.Put(mover, s.holds.Has(mover))
		to(step{Format: "node %d has forgotten the keys", A: mover, Shows: search.Forgotten}, s)
	}
}

// remembering returns the nodes that may not forget. H2 also names former holders, which no promise here needs.
func (m model) remembering(r record) (nodes set) {
	if m.keeps(forgetAsOutsider) {
		nodes |= r.members
	}
	if m.keeps(forgetNotJoining) {
		nodes |= r.joining
	}
	return nodes
}
