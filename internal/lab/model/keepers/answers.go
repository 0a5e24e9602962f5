package keepers

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// acceptSteps is an operator who accepts a doubt for the last seconds only.
// Every row that still has a copy must be in later answers.
func (m model) acceptSteps(s state, to visit) {
	if !s.inDoubt || s.unproven != 0 {
		return
	}
	for row := range s.saved.All {
		switch {
		case s.known[row] == members:
		case m.keeps(acceptLast) && !s.cleared.Has(row):
			return // until the members learn of it, or a count shows that it is gone
		case s.held[row]|s.arriving[row] == 0:
			s.saved &^= search.Of(row)
		}
	}
	s.inDoubt, s.cleared = false, 0
	to(step{Format: "an operator accepts the doubt"}, s)
}

// querySteps lets a query read from any node at all, as the most stale map might have it do.
func (m model) querySteps(s state, to visit) {
	q := s.query
	if q.due == 0 {
		q.due = s.saved
	}
	switch {
	case q.due == 0:
	case q.vouched.Size() < 2 && !s.inDoubt:
		vouchers, word := members&^s.unproven, s.known
		if !m.keeps(membersVouch) {
			vouchers, word = s.owners(s.latest), s.held
		}
		for n := range (vouchers &^ q.vouched).All {
			s.query = query{due: q.due, vouched: q.vouched | search.Of(n), want: q.want | word.at(n)}
			if s.query.vouched.Size() == 2 {
				s.query.vouched = members // who they were no longer matters
			}
			to(step{Format: "node %d vouches for a query", A: n}, s)
		}
	case q.vouched.Size() >= 2:
		for n := range m.nodes().All {
			st := step{Format: "the query reads from node %d", A: n}
			s.query = q
			s.query.got |= q.want & s.held.at(n)
			if s.query.got == q.want || (s.keepers[s.latest].Has(n) && !m.keeps(judgeByRead)) {
				st.Format, st.Shows = st.Format+" and answers", search.WholeAnswer
				if q.due&^s.query.got != 0 {
					st.Shows = search.ShortAnswer
				}
				s.query = query{}
			}
			to(st, s)
		}
	}
}

// countSteps has a member, whose version may be stale, ask every holder for a row.
func (m model) countSteps(s state, to visit) {
	k := s.count
	if k.round == 0 {
		for row := range (s.saved | s.unsaved).All {
			for n := range members.All {
				s.count = count{round: 1, row: row, version: s.version[n]}
				to(step{Format: "member %d begins a count at version %d", A: n, B: s.version[n]}, s)
			}
		}
		return
	}
	waiting, present := m.listed(&s, k.version)&^k.answered, s.held[k.row]
	if m.keeps(countArriving) {
		present |= s.arriving[k.row]
	}
	asked := waiting
	if !m.keeps(countTwice) && waiting&members != 0 {
		asked &= members // one round fails even if it follows the rows, from members to keepers
	}
	for n := range (asked &^ present).All {
		if s.version[n] == k.version || !m.keeps(countAtVersion) {
			t := s
			t.count.answered |= search.Of(n)
			to(step{Format: `node %d answers "absent" in round %d`, A: n, B: k.round}, t)
		}
	}
	switch {
	case waiting.Size() > 1 || (waiting != 0 && m.keeps(everyoneAnswers)):
	case k.round == 1 && s.inDoubt && !m.keeps(narrowTwice):
		s.count = count{}
		s.cleared.Put(k.row, true)
		to(step{Format: "every holder has answered, and none had row %d", A: k.row}, s)
	case k.round == 1 && m.keeps(countTwice):
		s.count.round, s.count.answered = 2, 0
		to(step{Format: "the second round begins"}, s)
	default:
		st := step{Format: "the member declares a hole", Shows: search.FalseHole}
		if unsaved := s.unsaved.Has(k.row); unsaved && s.known[k.row].Size() < 2 {
			st = step{Format: "two members deny the write"}
		} else if k.wasGone && (!unsaved || s.faults > 1) {
			st.Shows = search.TrueHole
		}
		if s.count = (count{}); s.inDoubt {
			s.saved &^= search.Of(k.row) // it goes with the doubt
		}
		to(st, s)
	}
}

// noteLoss ends a count if n restarts or loses rows between its two answers. Its second would say so.
func (m model) noteLoss(s *state, n int8) {
	k := s.count
	between := (k.round == 1 && k.answered.Has(n)) || (k.round == 2 && !k.answered.Has(n))
	if between && m.keeps(countTwice) && m.keeps(noLossBetween) {
		s.count = count{}
	}
}
