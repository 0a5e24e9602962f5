package keepers

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// releaseSteps has a node that is not an owner ask the owners, and delete what they all confirm.
func (m model) releaseSteps(s state, to visit) {
	var busy set
	for i, r := range s.releases {
		if r.rows == 0 {
			continue
		}
		busy |= search.Of(r.node)
		if r.deleting {
			m.delete(s, r, to)
			continue
		}
		confirmed := r.waiting == 0 || (r.waiting.Size() == 1 && !m.keeps(threeKeepers))
		if confirmed && m.slowDeletes {
			t := s
			t.releases[i].deleting = true
			to(step{Format: "node %d begins to delete", A: r.node}, t)
		} else if confirmed {
			m.delete(s, r, to)
		}
		for witness := range r.waiting.All {
			if rows := r.rows & m.confirms(s, witness, r); rows != 0 {
				t := s
				t.releases[i].rows, t.releases[i].waiting = rows, r.waiting&^search.Of(witness)
				to(step{Format: "node %d tells %d that it holds the rows", A: witness, B: r.node}, t)
			}
		}
		t := s
		t.cancelRelease(r.node)
		to(step{Format: "node %d gives up its release", A: r.node}, t)
	}
	if int(busy.Size()) == m.releases {
		return
	}
	for n := range (m.nodes() &^ busy).All {
		v, rows := s.version[n], s.held.at(n)
		begin := func(format string, witnesses set) {
			t := s
			t.releases[busy.Size()] = release{node: n, version: v, rows: rows, waiting: witnesses}
			to(step{Format: format, A: n, B: v}, t)
		}
		if rows != 0 && !s.owners(v).Has(n) && m.isLetGo(s, n) {
			begin("node %d begins a release at version %d", s.owners(v))
		}
		if rows != 0 && !members.Has(n) && !m.keeps(onlyKeepers) {
			begin("node %d begins a release to the members at version %d", members)
		}
	}
}

// confirms returns the rows that a witness answers for.
func (m model) confirms(s state, witness int8, r release) set {
	versioned := m.keeps(sameVersion)
	if s.keepers[r.version] == open { // this is rule 11 of docs/replication.md
		versioned = m.keeps(openDaysToo)
	}
	switch {
	case versioned && s.version[witness] != r.version:
		return 0
	case !m.keeps(durableAnswers):
		return s.held.at(witness) | s.arriving.at(witness)
	case !m.keeps(freshAnswers):
		return s.had.at(witness)
	case !m.keeps(deletingIsGone):
		return s.held.at(witness)
	}
	return s.held.at(witness) &^ s.deleting(witness)
}

// deleting returns the rows that a node's disk is busy deleting.
func (s *state) deleting(n int8) set {
	for _, r := range s.releases {
		if r.deleting && r.node == n {
			return r.rows
		}
	}
	return 0
}

func (m model) delete(s state, r release, to visit) {
	st := step{Format: "node %d deletes its copy", A: r.node, Shows: search.Released}
	if s.givenUp.Has(r.node) && r.version == s.latest {
		st.Shows = search.EarlyDeletion
	}
	rows := s.held.at(r.node)
	if m.keeps(onlyConfirmed) {
		rows &= r.rows
	}
	for row := range rows.All {
		if s.held[row] &^= search.Of(r.node); s.held[row].Size() < 3-r.faults {
			st.Shows = search.TooFewCopies
		}
		if !m.keeps(keepKnown) {
			s.known[row] &^= search.Of(r.node)
		}
	}
	s.cancelRelease(r.node)
	m.noteLoss(&s, r.node)
	to(st, s)
}

func (s *state) cancelRelease(n int8) {
	for i, r := range s.releases {
		if r.node == n {
			s.releases[i] = release{}
		}
	}
}

// farewellSteps takes a former keeper off the record, once it says that it has nothing.
func (m model) farewellSteps(s state, to visit) {
	if f := s.farewell; f.sent {
		st := step{Format: "control refuses to take %d off the record", A: f.node}
		s.farewell = farewell{}
		if s.formers[s.latest].Has(f.node) && (f.version == s.latest || !m.keeps(leaveAtVersion)) {
			st.Format, st.Shows = "control takes %d off the record", search.LeftRecord
			s.publish(s.keepers[s.latest])
			s.formers[s.latest].Put(f.node, false)
			s.left = true
		}
		to(st, s)
		return
	}
	for n := range m.nodes().All {
		holding := s.held.at(n) != 0 && m.keeps(leaveReleased)
		fetching := s.arriving.at(n) != 0 && m.keeps(leaveFetched)
		if !s.left && s.formers[s.version[n]].Has(n) && !holding && !fetching {
			s.farewell = farewell{sent: true, node: n, version: s.version[n]}
			to(step{Format: "node %d asks to leave the record at version %d", A: n, B: s.version[n]}, s)
		}
	}
}
