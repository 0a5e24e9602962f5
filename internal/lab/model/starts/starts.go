// Package starts models what control makes of a node's start: seals, new disks, old
// machines that run on, and doubts. These are rules 7 to 9, 13 and 14 of docs/replication.md.
//
// A read that starts after the write was saved must learn of it, unless the record
// at which the read is answered has a doubt that covers the write.
//
// There is one shard, whose three members never move. A write is saved in one
// step, which package vouching justifies. Control may go back to an earlier start
// of a node. Its records never go back, which is left to package putback.
package starts

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

const (
	sealBeforeAck    search.Clause = "7: the seal is updated before each ack"
	sealMerged       search.Clause = "7: a start merges the seal into known"
	sealIsLatest     search.Clause = "7: a seal counts only from the start just before"
	sealOfThisTenure search.Clause = "7: a seal proves only a start that this tenure has heard"
	stopIsNoSeal     search.Clause = "7: a clean stop is no seal"
	sealListsProof   search.Clause = "7: a seal proves only what its start had proven"
	newDiskNewEpoch  search.Clause = "8: a new disk is a new epoch"
	fence            search.Clause = "8: an earlier start stops at that epoch"
	bothBeforeAck    search.Clause = "8: a forgetful member commits only after merging from both peers"
	markUnproven     search.Clause = "9: a seal without proof does not spare a member its mark"
	markUntilProven  search.Clause = "9: a mark stays until the member is proven"
	twoMarksDoubt    search.Clause = "9: two marks are a doubt"
	forgetDoubt      search.Clause = "9: doing without a forgotten peer is a doubt"
	halt             search.Clause = "13: two displaced members halt the shard"
	emptyPeer        search.Clause = "14: a peer that has lost data bears out no disk"
	markAgain        search.Clause = "14: beside a displaced peer, each unsealed start of a marked member is a doubt"
	lateMark         search.Clause = "9: a witness that returns late marks the member"
	lateDoubt        search.Clause = "9: it makes a doubt if a partner has started without a seal"
	awaitWitnesses   search.Clause = "9: an unwitnessed member takes proof only from proven partners"
)

// A scenario bounds one search.
type scenario struct {
	name string
	// starts is how many there may be, on all nodes together.
	starts int8
	// seals lets a start find a seal or follow a clean stop. twins lets it be on a
	// new machine while the old one runs on. forgets lets an operator forget one node.
	// tenures lets control restart, or be put back, between two starts.
	// late lets a witness show a rollback only after the start. No read is checked until it has.
	// With suspends, such a start is unwitnessed, every rollback has a witness, and every read is checked.
	seals, twins, forgets, tenures, late, suspends bool
}

var (
	sealed    = scenario{name: "three starts with seals and lost disks", starts: 3, seals: true}
	replaced  = scenario{name: "three starts, with old machines that run on", starts: 3, twins: true}
	mixed     = scenario{name: "two starts, with seals and old machines", starts: 2, seals: true, twins: true}
	forgotten = scenario{name: "two starts and a forgotten node", starts: 2, seals: true, forgets: true}
	refounded = scenario{name: "three starts, with a control that restarts or is put back", starts: 3, seals: true, tenures: true}
	witnessed = scenario{name: "three starts, with witnesses that return late", starts: 3, seals: true, late: true}
	suspended = scenario{name: "three starts, with witnesses that stay away", starts: 3, seals: true, late: true, suspends: true}
)

// Checks returns a search of each scenario, and one without each clause.
func Checks() (checks []search.Check) {
	for _, s := range []scenario{sealed, replaced, mixed, forgotten, refounded, witnessed, suspended} {
		checks = append(checks, search.Holds(s.name, model{scenario: s}, search.WholeAnswer, search.Doubted))
	}
	needs := func(s scenario, clauses ...search.Clause) {
		for _, clause := range clauses {
			checks = append(checks, search.Needs(s.name, model{s, clause}, clause, search.ShortAnswer))
		}
	}
	needs(sealed, sealBeforeAck, sealMerged, sealIsLatest, sealListsProof)
	needs(refounded, sealOfThisTenure, stopIsNoSeal)
	needs(mixed, newDiskNewEpoch, fence, bothBeforeAck)
	needs(sealed, markUnproven)
	needs(mixed, markUntilProven, twoMarksDoubt)
	needs(forgotten, forgetDoubt)
	needs(mixed, halt, emptyPeer)
	needs(replaced, markAgain)
	needs(witnessed, lateMark, lateDoubt)
	needs(suspended, awaitWitnesses)
	return checks
}

type model struct {
	scenario
	without search.Clause
}

func (m model) keeps(c search.Clause) bool { return m.without != c }
