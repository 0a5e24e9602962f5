// Package tenures models control machines that run on after they were replaced, which is rules 16 and 17 of docs/replication.md.
//
// Both controls begin with the same record of one shard. The old one moves node 2's seat to node 3, and the new one
// changes the record in some other way. Any message may be lost, so nothing has to tell the old one to stop.
// In a second scenario that change is the mark of node 2's new disk, in a record that is only provisional.
// A read must learn of a saved write. A rebuild ends the search, as it does in package putback.
package tenures

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/lab/model/search"
)

const (
	neverReturns search.Clause = "16: a node never returns to an earlier tenure"
	ownEra       search.Clause = "16: a node takes from its peers only seats of its own era"
	followsFirst search.Clause = "16: a node confirms a record only once it follows the new tenure"
	storedFirst  search.Clause = "16: a node confirms a record only once it has stored the new tenure"
	rebuilt      search.Clause = "16: a control that hears of what its predecessor did since is rebuilt"
	bothFirst    search.Clause = "16: a member that a provisional record marks merges from both others in that record"

	nodeCount            = 4
	leaver    int8       = 2
	joiner    int8       = 3
	nodes     search.Set = 0b1111
	members   search.Set = 0b0111
	stayers   search.Set = 0b0011
)

// Checks returns the search, and one without each clause.
func Checks() []search.Check {
	const name = "two controls, of which the old one moves a seat"
	checks := []search.Check{search.Holds(name, model{}, search.WholeAnswer, search.Doubted)}
	for _, clause := range []search.Clause{neverReturns, ownEra, followsFirst, storedFirst, rebuilt} {
		checks = append(checks, search.Needs(name, model{without: clause}, clause, search.ShortAnswer))
	}
	const start = "two controls, of which the new one marks a start"
	return append(slices.Concat(checks, policyChecks(), seriesChecks()),
		search.Holds(start, model{marks: true}, search.WholeAnswer, search.Doubted),
		search.Needs(start, model{marks: true, without: bothFirst}, bothFirst, search.ShortAnswer))
}

type model struct {
	// marks says that the new control's change is provisional.
	marks   bool
	without search.Clause
}

func (m model) keeps(c search.Clause) bool { return m.without != c }

// record orders the shard's records by epoch. The new control's change may get one below the old one's, or above.
type record uint8

const (
	inherited record = iota
	editedEarly
	moving
	moved
	editedLate
)

func (r record) isNew() bool { return r == editedEarly || r == editedLate }

func (r record) voters() search.Set {
	switch r {
	case moving:
		return stayers
	case moved:
		return stayers | search.Of(joiner)
	default:
		return members
	}
}

type state struct {
	// atOld and atNew are the controls' records, and held the nodes'.
	atOld, atNew record
	held         [nodeCount]record
	// called is the nodes whose heartbeats the new control has answered, though the answer may still be on its way.
	// following is those that follow it, and stored those that would after a restart.
	called, following, stored search.Set
	// confirming is the members that have borne out the new control's record, and merged those whose known the joiner has.
	confirming, merged search.Set
	knows              search.Set
	// caughtUp is the members from which node 2 has merged since its mark.
	caughtUp search.Set
}

func (model) Start() state { return state{} }

func (m model) Steps(s state, to search.Visit[state]) {
	m.controlSteps(s, to)
	for n := range nodes.All {
		m.beat(s, n, to)
		m.followSteps(s, n, to)
		for other := range (nodes &^ search.Of(n)).All {
			m.adopt(s, n, other, to)
			m.requestSteps(s, n, other, to)
		}
		if stayers.Has(n) && s.held[n] == moving && s.held[joiner] == moving {
			next := s
			next.merged.Put(n, true)
			next.knows.Put(joiner, s.knows.Has(n) || s.knows.Has(joiner))
			to(search.Step{Format: "the joiner merges from node %d", A: n}, next)
		}
		if m.marks && stayers.Has(n) && s.held[n].isNew() && s.held[leaver].isNew() {
			next := s
			next.caughtUp.Put(n, true)
			next.knows.Put(leaver, s.knows.Has(n) || s.knows.Has(leaver))
			to(search.Step{Format: "node 2 merges from node %d", A: n}, next)
		}
	}
}

func (m model) controlSteps(s state, to search.Visit[state]) {
	switch next := s; {
	case s.atOld == inherited:
		next.atOld = moving
		to(search.Step{Format: "the old control begins a move"}, next)
	case s.atOld == moving && s.merged == stayers:
		next.atOld = moved
		to(search.Step{Format: "the old control seats the joiner"}, next)
	}
	if next := s; m.marks && s.atNew == inherited && s.called&members == members {
		next.following.Put(leaver, true)
		next.stored.Put(leaver, false)
		next.knows.Put(leaver, false)
		next.atNew, next.held[leaver] = editedEarly, editedEarly
		to(search.Step{Format: "node 2 starts on an empty disk, and is marked at a low epoch"}, next)
		next.atNew, next.held[leaver] = editedLate, editedLate
		to(search.Step{Format: "node 2 starts on an empty disk, and is marked at a high epoch"}, next)
	}
	if next := s; !m.marks && s.atNew == inherited && s.confirming.Size() >= 2 {
		next.atNew = editedEarly
		to(search.Step{Format: "the new control changes the record, at a low epoch"}, next)
		next.atNew = editedLate
		to(search.Step{Format: "the new control changes the record, at a high epoch"}, next)
	}
}

// beat is a heartbeat's arrival at the new control.
func (m model) beat(s state, n int8, to search.Visit[state]) {
	if s.held[n] > s.atNew && m.keeps(rebuilt) {
		to(search.Step{Format: "node %d shows the new control that it is behind", A: n, Shows: search.Doubted}, s)
		return
	}
	bound := s.stored.Has(n) || (s.following.Has(n) && !m.keeps(storedFirst)) || !m.keeps(followsFirst)
	s.called.Put(n, true)
	s.confirming.Put(n, s.confirming.Has(n) || (bound && members.Has(n) && !m.marks))
	to(search.Step{Format: "the new control answers node %d", A: n}, s)
}

func (m model) followSteps(s state, n int8, to search.Visit[state]) {
	if next := s; s.called.Has(n) {
		next.following.Put(n, true)
		next.held[n] = max(s.held[n], s.atNew)
		to(search.Step{Format: "node %d hears the new control", A: n}, next)
	}
	if next := s; s.following&^search.Of(n) != 0 && m.without == "" { // no failure needs this step, which triples the states
		next.following.Put(n, true)
		to(search.Step{Format: "node %d hears of the new control from a peer", A: n}, next)
	}
	if next := s; !s.following.Has(n) || !m.keeps(neverReturns) {
		next.following.Put(n, false)
		next.held[n] = max(s.held[n], s.atOld)
		to(search.Step{Format: "node %d hears the old control", A: n}, next)
	}
	next := s
	next.stored.Put(n, s.following.Has(n))
	to(search.Step{Format: "node %d stores its tenure", A: n}, next)
	s.following.Put(n, s.stored.Has(n))
	to(search.Step{Format: "node %d restarts with its seal", A: n}, s)
}

func (m model) adopt(s state, n, peer int8, to search.Visit[state]) {
	r := s.held[peer]
	seated := r.voters().Has(n) || r == moving
	ownsEra := r.isNew() == s.following.Has(n) && (!m.marks || !r.isNew())
	if r > s.held[n] && (!seated || ownsEra || !m.keeps(ownEra)) {
		s.held[n] = r
		to(search.Step{Format: "node %d takes the record of node %d", A: n, B: peer}, s)
	}
}

// requestSteps has two voters with the same record save the one write, or vouch once it is saved.
func (m model) requestSteps(s state, a, b int8, to search.Visit[state]) {
	both := search.Of(a) | search.Of(b)
	caughtUp := s.caughtUp == stayers || (s.caughtUp != 0 && !m.keeps(bothFirst))
	switch r := s.held[a]; {
	case r != s.held[b] || r.voters()&both != both:
	case m.marks && r.isNew() && both.Has(leaver) && !caughtUp:
	case s.knows == 0:
		s.knows = both
		to(search.Step{Format: "nodes %d and %d save the write", A: a, B: b}, s)
	case s.knows&both == 0:
		to(search.Step{Format: "nodes %d and %d vouch without the write", A: a, B: b, Shows: search.ShortAnswer}, s)
	default:
		to(search.Step{Format: "nodes %d and %d vouch", A: a, B: b, Shows: search.WholeAnswer}, s)
	}
}
