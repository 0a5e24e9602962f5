// Package shrinking models the steps by which a node gives something up: releasing
// a former copy (rule 11 of docs/replication.md), disowning a write, declaring a
// hole, and forgetting a shard's keys (rule H2 of package keepers).
//
// There is one write, on one shard whose seat moves from node 0 to node 3 and perhaps back.
//
//   - A read that starts after the write was saved must learn of it.
//   - A release leaves three copies, less one for each disk fault while it was under way.
//   - A write is no hole if one node had its rows for as long as the others were asked.
//
// Proof is a single step, and one member at a time lacks it; packages vouching and
// starts have the rest. One release and one inquiry are under way at a time.
package shrinking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

const (
	threeAnswers search.Clause = "11: a release needs answers from all three members"
	membersHold  search.Clause = "11: each of them must hold the rows"
	syncFirst    search.Clause = "11: a release waits for the writes on their way to the node's disk"
	sameEpoch    search.Clause = "11: it deletes only at the epoch at which it asked"
	joinerWaits  search.Clause = "11: a joiner inherits only after its release has ended"

	twoDeniers    search.Clause = "disowning: two members must deny the write"
	provenDeniers search.Clause = "disowning: they must be proven"
	notInFlight   search.Clause = "disowning: the write must not be in flight"
	inFlightFirst search.Clause = "disowning: it must not have been in flight when they were asked"
	knownFirst    search.Clause = "disowning: the node must have known it before they were asked"
	answersAtOne  search.Clause = "surveys: an answer counts only at the asker's epoch"
	recheckEpoch  search.Clause = "surveys: the epoch is checked again once the answer has been read"
	noSilence     search.Clause = "holes: every holder must answer"
	formerAsked   search.Clause = "holes: former holders are asked too"
	joinerAsked   search.Clause = "holes: so is a joiner"

	forgetAsOutsider  search.Clause = "H2: a member does not forget its shard's keys"
	forgetNotJoining  search.Clause = "H2: nor does a joiner"
	forgetAtSameEpoch search.Clause = "H2: keys are forgotten only at an unchanged epoch"
	forgetExcludes    search.Clause = "H2: and never while the node inherits"
)

// timing is when members may look for a write that they lack, to disown it or declare a hole.
type timing uint8

const (
	never timing = iota
	afterMove
	anyTime
)

// A scenario bounds one search.
type scenario struct {
	name string
	// moves is 0, 1 for node 0 to leave, or 2 for it to come back as well.
	moves int8
	// rots is how many copies may go bad, and wipes how many disks may be lost with their seals.
	rots, wipes int8
	inquiries   timing
	// savesFirst begins no move until the write is saved.
	savesFirst bool
	// forgetsApart has a node forget keys in a step of its own, in place of a release (H2).
	forgetsApart bool
}

var (
	settled      = scenario{name: "disks fail, and no seat moves", rots: 3, wipes: 2, inquiries: anyTime}
	moved        = scenario{name: "disks fail while a seat moves", moves: 1, rots: 2, inquiries: anyTime, savesFirst: true}
	lastWrite    = scenario{name: "a seat moves during the write", moves: 1, rots: 2, inquiries: afterMove}
	thereAndBack = scenario{name: "a seat moves and comes back", moves: 2, rots: 1, wipes: 1, savesFirst: true}
	forgetting   = scenario{
		name: "a seat comes back to a node that is forgetting it", moves: 2, rots: 1, savesFirst: true, forgetsApart: true,
	}
)

// Checks returns a search of each scenario, and one without each clause.
func Checks() (checks []search.Check) {
	holds := func(s scenario, reaches ...search.Outcome) {
		checks = append(checks, search.Holds(s.name, model{scenario: s}, append(reaches, search.WholeAnswer)...))
	}
	holds(settled, search.Disowned, search.TrueHole)
	holds(moved, search.TrueHole, search.Released)
	holds(lastWrite, search.TrueHole, search.Released)
	holds(thereAndBack, search.Released)
	holds(forgetting, search.Forgotten)

	needs := func(s scenario, failure search.Outcome, clauses ...search.Clause) {
		for _, clause := range clauses {
			checks = append(checks, search.Needs(s.name, model{s, clause}, clause, failure))
		}
	}
	needs(thereAndBack, search.TooFewCopies, threeAnswers, membersHold)
	needs(lastWrite, search.FalseHole, syncFirst)
	needs(settled, search.FalseHole, noSilence)
	needs(moved, search.FalseHole, formerAsked, joinerAsked)
	needs(thereAndBack, search.ShortAnswer, sameEpoch, joinerWaits)
	needs(settled, search.ShortAnswer, twoDeniers, provenDeniers, notInFlight, inFlightFirst, knownFirst)
	needs(moved, search.ShortAnswer, recheckEpoch)
	needs(moved, search.FalseHole, answersAtOne)
	needs(forgetting, search.ShortAnswer, forgetAsOutsider, forgetNotJoining, forgetAtSameEpoch, forgetExcludes)
	return checks
}

type model struct {
	scenario
	without search.Clause
}

func (m model) keeps(c search.Clause) bool { return m.without != c }
