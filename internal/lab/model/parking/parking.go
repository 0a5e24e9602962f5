// Package parking models a stand-in that keeps some writes only in its log. docs/store.md has the rules.
//
// It saves two writes of one cell with either or both of the other members, while one of those may die and the stand-in may
// crash or misread its log. The absent member then returns, fetches, and takes its seat back. Vouching is left to the other models.
package parking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

const (
	readsClaimLess search.Clause = "parking: a read claims only what is in heads and parts"
	pinsSegment    search.Clause = "parking: a segment stays while its writes await replay"
	startReplays   search.Clause = "parking: a start replays what was parked"
	failureShrinks search.Clause = "parking: a write whose replay fails is no longer held"
	dropsConfirmed search.Clause = "parking: a release drops a cell's parked writes only if the members hold them all"
	readsWake      search.Clause = "parking: a read that needs parked writes has them replayed"
	timeWakes      search.Clause = "parking: parked writes are replayed when their flush is due"
)

// The stand-in's partners. The absent one returns, and the frail one may die.
const steady, frail, absent int8 = 0, 1, 2

var writes = search.Of(0, 1)

// Checks returns the searches, and one without each clause.
func Checks() []search.Check {
	const aging, reading = "a stand-in that only logs", "a read from it before any flush is due"
	checks := []search.Check{
		search.Holds(aging, model{}, search.WholeAnswer, search.Released),
		search.Holds(reading, model{timeless: true}, search.WholeAnswer),
		search.Needs(aging, model{without: readsClaimLess}, readsClaimLess, search.ShortAnswer),
		search.Needs(aging, model{without: timeWakes}, timeWakes, search.NeverRests),
		search.Needs(reading, model{without: readsWake, timeless: true}, readsWake, search.NeverRests),
	}
	for _, clause := range []search.Clause{pinsSegment, startReplays, failureShrinks, dropsConfirmed} {
		checks = append(checks, search.Needs(aging, model{without: clause}, clause, search.TooFewCopies))
	}
	return checks
}

type model struct {
	without search.Clause
	// timeless says that no flush falls due.
	timeless bool
}

func (m model) keeps(c search.Clause) bool { return m.without != c }

// state has sets of writes. Each write has a segment of its own.
type state struct {
	saved search.Set
	// has is what each partner holds.
	has [3]search.Set
	// The stand-in's disk has logged and inParts, and its memory the rest.
	logged, inParts, parked, replaying, inHeads search.Set
	// misread is those that it has lost to a failed replay, and confirmed those that it has seen on three members.
	misread, confirmed search.Set
	// awaited is what a read is waiting for.
	awaited search.Set

	dead, returned, seated bool
}

func (s state) held() search.Set { return s.inParts | s.parked | s.replaying | s.inHeads }

func (model) Start() state { return state{} }

// Healed says that no read waits, and, given time, that the log can go.
func (m model) Healed(s state) bool {
	return s.awaited&s.held() == 0 && (m.timeless || s.logged == 0)
}

func (m model) Steps(s state, to search.Visit[state]) {
	switch {
	case s.held()&^(s.logged|s.inParts) != 0:
		to(search.Step{Format: "status counts a copy that a crash would take", Shows: search.TooFewCopies}, s)
	case s.saved&^(s.held()|s.misread|s.confirmed) != 0:
		to(search.Step{Format: "the stand-in has let go of a saved write", Shows: search.TooFewCopies}, s)
	}
	for w := range writes.All {
		m.save(s, w, to)
		m.store(s, w, to)
	}
	m.read(s, to)
	m.crash(s, to)
	m.partners(s, to)
}

func (model) save(s state, w int8, to search.Visit[state]) {
	if s.saved.Has(w) || s.seated {
		return
	}
	s.saved.Put(w, true)
	s.logged.Put(w, true)
	for _, with := range []search.Set{search.Of(steady), search.Of(frail), search.Of(steady, frail)} {
		if s.dead && with.Has(frail) {
			continue
		}
		next := s
		for n := range with.All {
			next.has[n].Put(w, true)
		}
		parks, indexes := next, next
		parks.parked.Put(w, true)
		indexes.inHeads.Put(w, true)
		to(search.Step{Format: "write %d is parked, and saved with %v", A: w, Nodes: with}, parks)
		to(search.Step{Format: "write %d goes to a head, and is saved with %v", A: w, Nodes: with}, indexes)
	}
}

func (s state) woken() state {
	s.parked, s.replaying = 0, s.replaying|s.parked
	return s
}

// store has the steps that a write takes inside the stand-in.
func (m model) store(s state, w int8, to search.Visit[state]) {
	needed := s.inHeads
	if m.keeps(pinsSegment) {
		needed |= s.parked | s.replaying
	}
	if next := s; s.logged.Has(w) && !needed.Has(w) {
		next.logged.Put(w, false)
		to(search.Step{Format: "the segment of write %d is retired", A: w, Repairs: true}, next)
	}
	switch next := s; {
	case s.parked.Has(w):
		to(search.Step{Format: "the parked writes are woken", Repairs: m.keeps(timeWakes) && !m.timeless}, s.woken())
	case s.replaying.Has(w):
		next.replaying.Put(w, false)
		failed := next
		next.inHeads.Put(w, true)
		to(search.Step{Format: "write %d is replayed", A: w, Repairs: true}, next)
		failed.logged.Put(w, false)
		failed.misread.Put(w, true)
		failed.replaying.Put(w, !m.keeps(failureShrinks))
		to(search.Step{Format: "the record of write %d turns out to be bad", A: w}, failed)
	case s.inHeads.Has(w):
		next.inHeads.Put(w, false)
		next.inParts.Put(w, true)
		to(search.Step{Format: "write %d is flushed", A: w, Repairs: true}, next)
	}
}

// read has a query ask the stand-in for all that it holds. The query may stop waiting at any time.
func (m model) read(s state, to search.Visit[state]) {
	if next := s; s.awaited == 0 {
		if m.keeps(readsWake) {
			next = s.woken()
		}
		next.awaited = s.held()
		to(search.Step{Format: "a read begins"}, next)
		return
	}
	rows := s.inHeads | s.inParts
	claimed, step := rows, search.Step{Format: "the read ends"}
	if !m.keeps(readsClaimLess) {
		claimed = s.held()
	}
	switch {
	case claimed&^rows != 0:
		step.Shows = search.ShortAnswer
	case s.awaited&^claimed == 0:
		step.Shows, step.Repairs = search.WholeAnswer, true
	case s.awaited&s.held()&^claimed == 0:
		step.Repairs = true // the rest is a gap, which other members fill or the answer admits
	}
	s.awaited = 0
	to(step, s)
}

func (m model) crash(s state, to search.Visit[state]) {
	found := s.logged &^ s.inParts
	if !m.keeps(startReplays) {
		found &^= s.parked
	}
	s.parked, s.replaying, s.inHeads, s.awaited = 0, found, 0, 0
	to(search.Step{Format: "the stand-in crashes, and starts"}, s)
}

// partners has the second failure, the return, repairs and the release.
func (m model) partners(s state, to search.Visit[state]) {
	next := s
	if next.dead = !s.dead; s.dead {
		to(search.Step{Format: "the frail member comes back"}, next)
	} else {
		to(search.Step{Format: "the frail member fails"}, next)
	}
	next = s
	next.returned, next.seated = true, s.returned
	to(search.Step{Format: "the absent member returns, or takes its seat"}, next)
	for n := range search.Of(steady, frail, absent).All {
		if n == frail && s.dead || n == absent && !s.returned {
			continue
		}
		for w := range (s.logged | s.inParts).All {
			next = s
			next.has[n].Put(w, true)
			to(search.Step{Format: "member %d fetches write %d from the stand-in's log or parts", A: n, B: w}, next)
		}
	}
	if !s.seated {
		return
	}
	next = s
	next.confirmed = s.has[steady] & s.has[frail] & s.has[absent]
	to(search.Step{Format: "the former stand-in asks what the members hold"}, next)
	if s.parked&s.confirmed != 0 && (s.parked&^s.confirmed == 0 || !m.keeps(dropsConfirmed)) {
		s.parked = 0
		to(search.Step{Format: "it drops its parked writes", Shows: search.Released}, s)
	}
}
