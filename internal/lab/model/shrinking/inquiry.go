package shrinking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// inquirySteps has a member that knows the write, and lacks its rows, ask the other holders.
func (m model) inquirySteps(s state, to visit) {
	q := s.inquiry
	if !q.open {
		m.beginInquiry(s, to)
		return
	}
	silent := m.asked(&s) &^ q.answered
	for n := range silent.All {
		m.answerSteps(s, n, to)
	}
	if silent == 0 || (silent.Size() == 1 && !m.keeps(noSilence)) {
		m.conclude(s, to)
	}
}

// asked returns the holders that an open inquiry goes to.
func (m model) asked(s *state) set {
	r := s.records[s.inquiry.epoch]
	holders := r.members &^ search.Of(s.inquiry.asker)
	if m.keeps(formerAsked) {
		holders |= r.former
	}
	if m.keeps(joinerAsked) {
		holders |= r.joining
	}
	return holders
}

func (m model) beginInquiry(s state, to visit) {
	moveIsOver := !s.records[s.epoch].members.Has(mover) && s.at(s.epoch) == nodes
	if m.inquiries == never || (m.inquiries == afterMove && !moveIsOver) {
		return
	}
	askers := nodes &^ s.holds
	if m.keeps(knownFirst) {
		askers &= s.knows
	}
	for n := range askers.All {
		if r := s.recordOf(n); r.members.Has(n) {
			s.inquiry = inquiry{
				open: true, asker: n, epoch: s.epochs[n], wasSending: s.isSending(n), steady: s.holds,
			}
			to(step{Format: "node %d asks the other holders for the write", A: n}, s)
		}
	}
}

func (s *state) isSending(n int8) bool { return s.write.phase == sending && s.write.coordinator == n }

// answerSteps is a survey. The holder notes its epoch and proof, waits for its log, and only then reads its store.
func (m model) answerSteps(s state, n int8, to visit) {
	q := &s.inquiry
	current := s.epochs[n] == q.epoch || !m.keeps(answersAtOne)
	if !q.answering.Has(n) {
		if !current {
			return
		}
		q.answering.Put(n, true)
		q.voting.Put(n, s.records[q.epoch].voters().Has(n) && (s.proven.Has(n) || !m.keeps(provenDeniers)))
		if n == mover { // no other node can release anything in between
			to(step{Format: "node %d begins to answer", A: n}, s)
			return
		}
	}
	if (current || !m.keeps(recheckEpoch)) && !(s.queued | s.holds).Has(n) {
		q.deniers.Put(n, q.voting.Has(n) && !s.knows.Has(n))
		q.answered.Put(n, true)
		q.answering.Put(n, false)
		q.voting.Put(n, false)
		to(step{Format: "node %d answers that it has no copy", A: n}, s)
	}
}

// conclude disowns the write if it is denied, and otherwise declares a hole.
func (m model) conclude(s state, to visit) {
	q := s.inquiry
	s.inquiry = inquiry{}
	inFlight := q.wasSending
	if !m.keeps(inFlightFirst) {
		inFlight = s.isSending(q.asker)
	}
	denied := q.deniers.Size() == 2 || (q.deniers != 0 && !m.keeps(twoDeniers))
	switch {
	case s.holds.Has(q.asker) || !s.knows.Has(q.asker), inFlight && m.keeps(notInFlight):
	case denied:
		s.knows.Put(q.asker, false)
		to(step{Format: "node %d disowns the write", A: q.asker, Shows: search.Disowned}, s)
	case q.steady != 0:
		to(step{Format: "node %d declares a hole, although %v had the rows", A: q.asker, Nodes: q.steady, Shows: search.FalseHole}, s)
	default:
		to(step{Format: "node %d declares a hole", A: q.asker, Shows: search.TrueHole}, s)
	}
}
