package shrinking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// This file has the life of the shard. What nodes give up is in release.go and inquiry.go.

func (m model) Steps(s state, onward visit) {
	to := func(st step, next state) {
		m.endHopeless(&next)
		onward(st, next)
	}
	m.moveSteps(s, to)
	m.outcomeSteps(s, to)
	for n := range nodes.All {
		s.epochSteps(n, to)
		s.writeSteps(n, to)
		m.catchUpSteps(s, n, to)
		s.fetchSteps(n, to)
		m.faultSteps(s, n, to)
		s.readSteps(n, to)
	}
	if m.forgetsApart {
		m.forgetSteps(s, to)
	} else {
		m.releaseSteps(s, to)
	}
	m.inquirySteps(s, to)
}

// endHopeless ends whatever waits for an answer at an epoch that has passed. Left as it
// is, it would change nothing, and only multiply the states.
func (m model) endHopeless(s *state) {
	d := s.release
	waiting := d.waiting
	if m.keeps(sameEpoch) {
		waiting.Put(mover, true)
	}
	if d.phase == deciding && waiting&s.past(d.epoch) != 0 {
		s.release = drop{}
	}

	q := s.inquiry
	waiting = m.asked(s) &^ q.answered
	if !m.keeps(recheckEpoch) {
		waiting &^= q.answering
	}
	if q.open && waiting&s.past(q.epoch) != 0 && m.keeps(answersAtOne) {
		s.inquiry = inquiry{}
	}

	if s.records[s.read.epoch].voters()&^s.read.lacking&^s.past(s.read.epoch) == 0 {
		s.read = read{}
	}
}

func (m model) moveSteps(s state, to visit) {
	r := s.records[s.epoch]
	switch {
	case r.joining == 0 && s.moves < m.moves && (s.write.phase == saved || !m.savesFirst):
		s.moves++
		r.leaving, r.joining = r.members&search.Of(mover, 3), nodes&^r.members
		s.publish(r)
		to(step{Format: "control begins a move from %d to %d", A: r.leaving.First(), B: r.joining.First()}, s)
	case r.joining&s.proven&s.at(s.epoch) != 0:
		s.publish(record{members: r.voters() | r.joining, former: r.leaving})
		s.epochs[r.joining.First()] = s.epoch
		s.recovering &^= r.leaving
		to(step{Format: "node %d takes the seat", A: r.joining.First()}, s)
	}
}

// epochSteps lets a node hear of a newer record in its own time. Proof ends with the stay that it was for.
func (s *state) epochSteps(n int8, to visit) {
	next := *s
	for epoch := s.epochs[n] + 1; epoch <= s.epoch; epoch++ {
		next.epochs[n] = epoch
		if !s.records[epoch].members.Has(n) {
			next.proven.Put(n, false)
		}
		to(step{Format: "node %d learns epoch %d", A: n, B: epoch}, next)
	}
}

func (s *state) writeSteps(n int8, to visit) {
	next, w := *s, s.write
	mayCommit := (s.recordOf(n).voters() & s.proven).Has(n)
	switch {
	case s.queued.Has(n):
		next.queued.Put(n, false)
		next.store(n)
		next.write.acked = w.phase == sending
		to(step{Format: "node %d syncs the write", A: n}, next)
	case mayCommit && w.phase == unwritten && n != 2: // nodes 1 and 2 are alike
		next.store(n)
		next.write = write{phase: sending, coordinator: n, epoch: s.epochs[n]}
		to(step{Format: "node %d commits the write, and sends it", A: n}, next)
	case mayCommit && w.phase == sending && n != w.coordinator && s.epochs[n] == w.epoch:
		next.queued.Put(n, true)
		to(step{Format: "node %d admits the write", A: n}, next)
	}
}

func (m model) outcomeSteps(s state, to visit) {
	next := s
	switch {
	case s.write.acked:
		next.write = write{phase: saved}
		to(step{Format: "the client is told that it is saved"}, next)
	case s.write.phase == sending && m.moves == 0: // a failed write only excuses more, so the larger searches leave it out
		next.write = write{phase: failed}
		to(step{Format: "the write fails"}, next)
	}
}

// catchUpSteps proves a member by both its peers, or a joiner by any two proven members.
func (m model) catchUpSteps(s state, n int8, to visit) {
	r := s.recordOf(n)
	if s.proven.Has(n) || !(r.members | r.joining).Has(n) {
		return
	}
	sources := r.members & s.answerable(s.epochs[n])
	if r.joining.Has(n) {
		sources &= s.proven
		releasing := s.release.isDropping(n) && m.keeps(joinerWaits)
		if releasing || (s.forget.isDropping(n) && m.keeps(forgetExcludes)) {
			return
		}
	}
	for omitted := range r.members.All {
		pair := r.members &^ search.Of(omitted)
		if pair.Has(n) || pair&^sources != 0 {
			continue
		}
		next := s
		next.knows.Put(n, s.knows&(pair|search.Of(n)) != 0)
		next.proven.Put(n, true)
		next.recovering.Put(n, false)
		to(step{Format: "node %d inherits from %v", A: n, Nodes: pair}, next)
	}
}

func (s *state) fetchSteps(n int8, to visit) {
	r := s.recordOf(n)
	if r.members.Has(n) && !s.holds.Has(n) && s.holds&(r.members|r.former) != 0 {
		next := *s
		next.store(n)
		to(step{Format: "node %d fetches the rows", A: n}, next)
	}
}

func (m model) faultSteps(s state, n int8, to visit) {
	held := s.holds.Has(n)
	s.loseRows(n)
	if s.release.held {
		s.release.faults++
	}
	if rotten := s; held && s.rots < m.rots {
		rotten.rots++
		to(step{Format: "node %d's copy goes bad", A: n}, rotten)
	}
	if s.wipes < m.wipes && s.recovering&^search.Of(n) == 0 {
		s.wipe(n)
		to(step{Format: "node %d starts on an empty disk", A: n}, s)
	}
}

// wipe also ends all that the node was doing.
func (s *state) wipe(n int8) {
	s.wipes++
	s.epochs[n] = s.epoch
	s.knows.Put(n, false)
	s.proven.Put(n, false)
	s.queued.Put(n, false)
	s.recovering.Put(n, s.records[s.epoch].members.Has(n))
	if s.write.phase == sending && s.write.coordinator == n {
		s.write = write{phase: failed}
	}
	if n == mover {
		s.release, s.forget = drop{}, drop{}
	}
	if s.inquiry.asker == n || s.inquiry.answering.Has(n) {
		s.inquiry = inquiry{}
	}
}

// readSteps follows only the replies that lack the write, since any other makes the answer whole.
func (s *state) readSteps(n int8, to visit) {
	next, st := *s, step{Format: "node %d vouches without the write", A: n}
	switch {
	case s.write.phase != saved || !(s.recordOf(n).voters() & s.proven).Has(n):
		return
	case s.knows.Has(n):
		st.Shows = search.WholeAnswer
	case s.read.lacking == 0 || s.read.epoch == s.epochs[n]:
		next.read = read{s.epochs[n], s.read.lacking | search.Of(n)}
		if next.read.lacking.Size() == 2 {
			st.Shows = search.ShortAnswer
		}
	}
	to(st, next)
}
