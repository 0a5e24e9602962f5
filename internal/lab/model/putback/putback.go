// Package putback models a control whose disks are an old copy, which is rule 15 of docs/replication.md.
//
// Since the copy, node 0's seat has moved to a node that is now away, and a write was saved on that and on node 2.
// Nodes 1 and 2 both stored the move. No two of the old members may then vouch without the write.
// A start that shows control to be behind ends the search, as a doubt does: neither leads to an unmarked answer.
package putback

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

const (
	ownEpoch        search.Clause = "15: a record is compared with its own epoch, and not the fleet's"
	confirmFirst    search.Clause = "15: a record that was loaded changes only once it is confirmed"
	sealNamesRecord search.Clause = "15: a seal that names a newer record is void"
	remembersShard  search.Clause = "15: a member that does not remember its shard is marked"

	nodeCount            = 3
	nodes     search.Set = 0b111
)

// Checks returns the search, and one without each clause.
func Checks() []search.Check {
	const name = "control put back to before a move"
	checks := []search.Check{search.Holds(name, model{}, search.Doubted)}
	for _, clause := range []search.Clause{ownEpoch, confirmFirst, sealNamesRecord, remembersShard} {
		checks = append(checks, search.Needs(name, model{clause}, clause, search.ShortAnswer))
	}
	return checks
}

type model struct{ without search.Clause }

func (m model) keeps(c search.Clause) bool { return m.without != c }

// version orders the shard's records by epoch.
type version uint8

const (
	none version = iota
	copied
	moved
	// edited is the copied record after a change, at an epoch above that of the move.
	edited
)

// machine is what a node starts with.
type machine struct {
	// disk and seal are the records that each names.
	disk, seal version
	// empty says that the disk is, and knows that the disk or the seal has the write.
	empty, knows bool
}

type state struct {
	record version
	// overtaken says that other changes have taken the fleet's epoch past that of the move.
	overtaken bool
	machines  [nodeCount]machine
	// fated is the nodes whose machines have been chosen.
	fated, compared, running, proven, forgetful search.Set
	// unnoticed says that some disk is an old copy with no seal. The fault model allows one.
	unnoticed bool
}

func (model) Start() state { return state{record: copied} }

func (m model) Steps(s state, to search.Visit[state]) {
	next := s
	next.overtaken = true
	to(search.Step{Format: "the fleet's epoch passes that of the move"}, next)
	if m.mayEdit(s) {
		next.record = edited
		to(search.Step{Format: "control changes the record"}, next)
	}
	for n := range nodes.All {
		switch {
		case !s.fated.Has(n):
			s.fateSteps(n, to)
		case !s.running.Has(n):
			m.register(s, n, to)
		case !s.proven.Has(n):
			s.catchUp(n, to)
		default:
			s.read(n, to)
		}
	}
}

func (m model) mayEdit(s state) bool {
	return !m.keeps(confirmFirst) || s.record == edited || s.compared == nodes || s.proven.Size() >= 2
}

// fateSteps chooses what has become of a node's machine.
func (s state) fateSteps(n int8, to search.Visit[state]) {
	last, saver := moved, n == 2
	if n == 0 {
		last = copied
	}
	s.fated.Put(n, true)
	choose := func(format string, m machine, unnoticed bool) {
		next := s
		next.machines[n], next.unnoticed = m, s.unnoticed || unnoticed
		to(search.Step{Format: format, A: n}, next)
	}
	choose("node %d has its disk and its seal", machine{disk: last, seal: last, knows: saver}, false)
	choose("node %d has its disk, and no seal", machine{disk: last, knows: saver}, false)
	choose("node %d has lost its disk and its seal", machine{empty: true}, false)
	choose("node %d has since left the shard, and given up its rows", machine{}, false)
	choose("node %d has an old disk, and its seal", machine{disk: copied, seal: last, knows: saver}, false)
	if !s.unnoticed {
		choose("node %d has an old disk, and no seal", machine{disk: copied}, n != 0)
	}
}

func (m model) register(s state, n int8, to search.Visit[state]) {
	me := &s.machines[n]
	if me.disk > s.record && (m.keeps(ownEpoch) || !s.overtaken) {
		to(search.Step{Format: "node %d shows that control is behind", A: n, Shows: search.Doubted}, s)
		return
	}
	s.compared.Put(n, true)
	if me.empty || (me.disk == none && m.keeps(remembersShard)) {
		if !m.mayEdit(s) {
			to(search.Step{Format: "node %d has to wait for its mark", A: n}, s)
			return
		}
		s.record = edited
		s.forgetful.Put(n, true)
	}
	sealed := me.seal != none && (me.seal <= s.record || !m.keeps(sealNamesRecord) || me.disk == me.seal)
	if !sealed && me.disk < me.seal {
		if s.unnoticed {
			return // a second old disk with no seal to go by
		}
		me.knows, s.unnoticed = false, true
	}
	s.running.Put(n, true)
	s.proven.Put(n, sealed)
	to(search.Step{Format: "node %d registers", A: n}, s)
}

// catchUp merges from both peers, unless rule 9 or 14 makes that a doubt.
func (s state) catchUp(n int8, to search.Visit[state]) {
	if unproven := nodes &^ s.proven; s.running != nodes || (unproven.Size() >= 2 && unproven&s.forgetful != 0) {
		return
	}
	s.machines[n].knows = s.machines[0].knows || s.machines[1].knows || s.machines[2].knows
	s.proven.Put(n, true)
	to(search.Step{Format: "node %d merges from both peers", A: n}, s)
}

func (s state) read(n int8, to search.Visit[state]) {
	for other := range (s.proven &^ search.Of(n)).All {
		if !s.machines[n].knows && !s.machines[other].knows {
			to(search.Step{Format: "nodes %d and %d vouch without the write", A: n, B: other, Shows: search.ShortAnswer}, s)
		}
	}
}
