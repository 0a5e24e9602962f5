package tenures

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// The third model is of two deletions of series beside the rival controls of the second. The first is in its grace, and may
// be undone. The other may be made. Both cover an old row, and a new one that is written with any exemptions that a stale node
// could give it. No answer may show the old row against a deletion, lack it against the undo, or show what is left of an erased one.
// The new row must never be hidden or erased by a deletion that had succeeded before it was acknowledged.

const (
	secondLook  search.Clause = "deleting series: a write is acknowledged only if the two that saved it know no deletion that takes it"
	purgeWaits  search.Clause = "deleting series: rows are purged only once two nodes have stored that they are given up"
	joinedByID  search.Clause = "deleting series: branches are joined deletion by deletion"
	undoExempts search.Clause = "deleting series: rows stay exempt from an undone deletion until two nodes have stored the undo"
)

func seriesChecks() []search.Check {
	const name = "two controls, two deletions of series and a write"
	model := seriesModel{changes: 4}
	checks := []search.Check{search.Holds(name, model, search.WholeAnswer, search.Doubted, search.Released)}
	for _, model.without = range []search.Clause{secondLook, purgeWaits, joinedByID, undoExempts} {
		checks = append(checks, search.Needs(name, model, model.without, search.ShortAnswer))
	}
	return checks
}

type seriesModel struct {
	changes int8
	without search.Clause
}

// The stages of a deletion.
const (
	absent int8 = iota
	hidden
	givenUp
	purged
)

// seriesTable uses of a table only its stamps.
type seriesTable struct {
	table
	// unconfirmed is a later stage that a rival has. undoing says that the first deletion's undo may not be stored yet.
	stage, unconfirmed [2]int8
	undoing            bool
}

func (t seriesTable) isUnconfirmed() bool { return t.unconfirmed != [2]int8{} }

// givesUp reports whether t has come as far as o with each deletion that o has brought to a stage.
func (t seriesTable) givesUp(o seriesTable, from int8) bool {
	return (o.stage[0] < from || t.stage[0] >= o.stage[0]) && (o.stage[1] < from || t.stage[1] >= o.stage[1])
}

func (t seriesTable) covers(o seriesTable) bool {
	return t.givesUp(o, purged) && policyModel{}.covers(t.table, o.table)
}

func (m seriesModel) join(t, o seriesTable, next stamp) seriesTable {
	joined := t
	switch ours, theirs := o.has(t.by), t.has(o.by); {
	case t.covers(o):
	case o.covers(t):
		joined = o
	case t.by == o.by:
		joined.stage = [2]int8{max(t.stage[0], o.stage[0]), max(t.stage[1], o.stage[1])}
	case theirs && !ours && t.givesUp(o, givenUp):
	case ours && !theirs && o.givesUp(t, givenUp):
		joined, joined.settled = o, t.settled
	case m.without == joinedByID:
		joined.by = next
	default:
		joined.by, joined.undoing = next, t.undoing || o.undoing
		for i := range joined.stage {
			furthest := max(t.stage[i], o.stage[i], t.unconfirmed[i], o.unconfirmed[i])
			if joined.stage[i], joined.unconfirmed[i] = min(t.stage[i], o.stage[i]), absent; furthest == purged {
				joined.stage[i] = purged
			} else if furthest > joined.stage[i] {
				joined.unconfirmed[i] = furthest
			}
		}
	}
	if joined.settled == t.settled && !t.has(o.settled) {
		joined.settled = o.settled
	}
	for c := range controls {
		joined.made[c] = max(t.made[c], o.made[c])
	}
	return joined
}

type seriesState struct {
	atControl [2]seriesTable
	atNode    [3]seriesTable
	running   search.Set
	stored    [2]search.Set
	// commands are the undo of the first deletion, and the making of the second.
	commands [2]command
	changes  int8
	// exempt has the deletions that the new row names, and owed those that had succeeded when it was acknowledged.
	exempt, owed search.Set
	// erased has the deletions for which some node has erased rows.
	erased search.Set
}

func (seriesModel) Start() seriesState {
	first := seriesTable{stage: [2]int8{hidden}}
	return seriesState{atControl: [2]seriesTable{first, first}, atNode: [3]seriesTable{first, first, first}, running: search.Of(0)}
}

func (m seriesModel) Steps(s seriesState, to search.Visit[seriesState]) {
	for c := range s.running.All {
		if s.changes < m.changes {
			m.changeSteps(s, c, to)
		}
		m.spreadSteps(s, c, to)
	}
	if next := s; !s.running.Has(1) {
		next.running.Put(1, true)
		to(search.Step{Format: "control 1 starts from an old copy"}, next)
		next.atControl[1] = s.atControl[0]
		to(search.Step{Format: "control 1 starts from the data of control 0"}, next)
	}
	for a := range int8(3) {
		b := (a + 1) % 3
		t := m.join(s.atNode[a], s.atNode[b], stamp{})
		to(search.Step{Format: "a query polls nodes %d and %d", A: a, B: b, Shows: s.judge(t)}, s)
		if s.owed == 0 {
			m.writeSteps(s, t, search.Step{Format: "nodes %d and %d save the new row, which is exempt from %v", A: a, B: b}, to)
		}
	}
}

// judge returns what an answer by a table shows.
func (s seriesState) judge(t seriesTable) search.Outcome {
	undone, deleted := s.commands[undo].succeeded, [2]bool{s.commands[undo].at.nth == 0, s.commands[deletion].succeeded}
	takes := s.owed &^ s.exempt
	if undone && s.erased.Has(0) || takes&s.erased != 0 {
		return search.ShortAnswer
	}
	if t.isUnconfirmed() {
		return search.Doubted
	}
	for i := range int8(2) {
		if hides := t.stage[i] != absent; hides && (takes.Has(i) || i == 0 && undone) || !hides && (deleted[i] || s.erased.Has(i)) {
			return search.ShortAnswer
		}
	}
	return search.WholeAnswer
}

// writeSteps acknowledges the new row, given the table of the two that have saved it.
func (m seriesModel) writeSteps(s seriesState, t seriesTable, step search.Step, to search.Visit[seriesState]) {
	var known search.Set
	known.Put(0, max(t.stage[0], t.unconfirmed[0]) != absent || t.undoing)
	known.Put(1, max(t.stage[1], t.unconfirmed[1]) != absent)
	s.owed = search.Of(0)
	s.owed.Put(1, s.commands[deletion].succeeded)
	for s.exempt = range s.owed + 1 { // any other exemption could only spare it
		if step.Nodes = s.exempt; known&s.owed&^s.exempt == 0 || m.without == secondLook {
			to(step, s)
		}
	}
}

func (s seriesState) publish(c int8, t seriesTable) seriesState {
	t.made[c] = s.atControl[c].made[c] + 1
	s.atControl[c], s.stored[c] = t, 0
	s.changes++
	return s
}

func (m seriesModel) changeSteps(s seriesState, c int8, to search.Visit[seriesState]) {
	own, stored := s.atControl[c], s.stored[c].Size()
	next := stamp{c, own.made[c] + 1}
	order := func(kind int, format string, t seriesTable) {
		if t.by = next; s.commands[kind].at.nth == 0 {
			after := s.publish(c, t)
			after.commands[kind] = command{at: next, waits: true}
			to(search.Step{Format: format, A: c}, after)
		}
	}
	if t := own; t.stage[0] <= hidden && (t.unconfirmed[0] < givenUp || s.stored[c] == members) {
		t.stage[0], t.unconfirmed[0], t.undoing = absent, absent, m.without != undoExempts
		order(undo, "control %d undoes deletion 0", t)
	}
	made := own
	made.stage[1] = hidden
	order(deletion, "control %d makes deletion 1", made)
	for i := range int8(2) {
		switch t := own; {
		case t.isUnconfirmed():
		case t.stage[i] == hidden:
			t.stage[i] = givenUp
			to(search.Step{Format: "at control %d the grace of deletion %d ends", A: c, B: i}, s.publish(c, t))
		case t.stage[i] == givenUp && (stored >= 2 || m.without == purgeWaits):
			t.stage[i] = purged
			to(search.Step{Format: "control %d purges deletion %d", A: c, B: i, Shows: search.Released}, s.publish(c, t))
		}
	}
	if t := own; t.made[c] == 0 {
		to(search.Step{Format: "control %d stamps the table", A: c}, s.publish(c, t))
	} else if stored >= 2 {
		t.settled, t.undoing = stamp{c, own.made[c]}, t.undoing && t.isUnconfirmed()
		to(search.Step{Format: "control %d notes that its table is stored", A: c}, s.publish(c, t))
	}
	for n := range int8(3) {
		if t := own; !own.covers(s.atNode[n]) {
			for i := range int8(2) {
				if t.stage[i] == purged && s.atNode[n].stage[i] != purged {
					t.stage[i] = givenUp
				}
			}
			after := s.publish(c, m.join(t, s.atNode[n], next))
			for kind, given := range s.commands {
				after.commands[kind].waits = given.waits && given.at.control != c
			}
			to(search.Step{Format: "control %d is rebuilt with the table of node %d", A: c, B: n}, after)
		}
	}
}

func (m seriesModel) spreadSteps(s seriesState, c int8, to search.Visit[seriesState]) {
	own := s.atControl[c]
	for n := range int8(3) {
		alike := n > 0 && s.atNode[n-1] == s.atNode[n] && s.stored[0].Has(n-1) == s.stored[0].Has(n) && s.stored[1].Has(n-1) == s.stored[1].Has(n)
		if alike || !own.covers(s.atNode[n]) {
			continue
		}
		next := s
		next.atNode[n] = own
		next.stored[c].Put(n, true)
		for i := range int8(2) {
			next.erased.Put(i, s.erased.Has(i) || own.stage[i] == purged)
		}
		for kind, given := range s.commands {
			if given.waits && given.at.control == c && next.stored[c].Size() >= 2 {
				next.commands[kind].waits, next.commands[kind].succeeded = false, true
			}
		}
		to(search.Step{Format: "node %d stores the table of control %d", A: n, B: c}, next)
	}
}
