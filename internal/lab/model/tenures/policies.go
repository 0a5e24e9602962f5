package tenures

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// The second model is of one tenant's policy, which is rule 17. The tenant begins deleted, and in its grace. Several
// controls run side by side, each from an old copy or from another's data, and any node may go to any of them. One
// operator undoes the deletion, and another repeats it. A command that succeeded must stand unless the other came after it:
// no query answers as if it had not been given, and no row is purged against it. Refusing the query is allowed.

const (
	byStamps     search.Clause = "17: tables are compared by their stamps, not by their versions"
	comparedTo   search.Clause = "17: a node takes only a table that covers its own"
	settledBy    search.Clause = "17: a table overrules others only once two nodes have stored it"
	unsurePolicy search.Clause = "17: a policy on which two branches disagree is unconfirmed"
	everyNode    search.Clause = "17: a floor that a rival has raised is given up only once every node has the table that doubts it"
	ownPurge     search.Clause = "17: a rebuild takes back a purge that only control has"

	controls = 3
)

func policyChecks() []search.Check {
	const two, three = "two controls that change a tenant's policy", "three controls that change a tenant's policy"
	checks := []search.Check{
		search.Holds(two, policyModel{controls: 2, changes: 6}, search.WholeAnswer, search.Doubted, search.Released),
		search.Holds(three, policyModel{controls: 3, changes: 3}, search.WholeAnswer, search.Doubted, search.Released),
	}
	for _, clause := range []search.Clause{byStamps, comparedTo, settledBy, unsurePolicy, everyNode, ownPurge} {
		checks = append(checks, search.Needs(two, policyModel{controls: 2, changes: 6, without: clause}, clause, search.ShortAnswer))
	}
	return checks
}

type policyModel struct {
	// changes bounds the new tables that all controls make together.
	controls, changes int8
	without           search.Clause
}

// stamp names one control's nth table. Every table has the zero stamp.
type stamp struct{ control, nth int8 }

type table struct {
	made [controls]int8
	// settled is a table that two nodes have stored.
	settled stamp
	// by is the policy's last command. unconfirmed says that a rival hides more, and rivalFloor that it may be purging.
	by                                              stamp
	deleted, floor, purged, unconfirmed, rivalFloor bool
}

func (t table) has(s stamp) bool { return t.made[s.control] >= s.nth }

func (t table) version() (sum int8) {
	for _, n := range t.made {
		sum += n
	}
	return sum
}

func (m policyModel) covers(t, o table) bool {
	if m.without == byStamps {
		return t.version() >= o.version()
	}
	includes := true
	for c := range int8(controls) {
		includes = includes && t.made[c] >= o.made[c]
	}
	return (t.purged || !o.purged) && (includes || (t.has(o.settled) && !o.has(t.settled)))
}

// join returns what two tables say together. A dispute counts as a command that nobody else has seen, named by next.
func (m policyModel) join(t, o table, next stamp) table {
	joined := t
	switch ours, theirs := o.has(t.by), t.has(o.by); {
	case m.covers(t, o):
	case m.covers(o, t):
		joined = o
	case t.by == o.by:
		joined.floor = t.floor || o.floor
	case theirs && !ours && (t.floor || !o.floor):
	case ours && !theirs && (o.floor || !t.floor):
		joined, joined.settled = o, t.settled
	case m.without == unsurePolicy:
		joined.by, joined.deleted = next, t.deleted || o.deleted
	default:
		joined.by, joined.deleted, joined.floor = next, t.deleted && o.deleted, t.floor && o.floor
		joined.rivalFloor = t.rivalFloor || o.rivalFloor || t.floor != o.floor
		joined.unconfirmed = t.unconfirmed || o.unconfirmed || t.deleted != o.deleted || joined.rivalFloor
	}
	if t.purged || o.purged {
		joined.deleted, joined.floor, joined.purged = true, true, true
	}
	if joined.settled == t.settled && !t.has(o.settled) {
		joined.settled = o.settled
	}
	for c := range controls {
		joined.made[c] = max(t.made[c], o.made[c])
	}
	return joined
}

const (
	undo = iota
	deletion
)

type command struct {
	at stamp
	// waits says that its operator has no answer yet, and knew that its control had the other command.
	waits, succeeded, knew bool
}

type policyState struct {
	atControl [controls]table
	atNode    [3]table
	running   search.Set
	// stored has, for each control, the nodes that have reported its present table.
	stored   [controls]search.Set
	commands [2]command
	changes  int8
}

// stands reports whether a command succeeded, and no other can have come after it.
func (s policyState) stands(kind int) bool {
	return s.commands[kind].succeeded && !s.commands[1-kind].knew
}

// alike reports whether nothing tells two nodes apart, so that the steps of one will do for both.
func (s policyState) alike(a, b int8) bool {
	same := s.atNode[a] == s.atNode[b]
	for _, stored := range s.stored {
		same = same && stored.Has(a) == stored.Has(b)
	}
	return same
}

func (policyModel) Start() policyState {
	first := table{deleted: true}
	return policyState{atControl: [controls]table{first, first, first}, atNode: [3]table{first, first, first}, running: search.Of(0)}
}

func (m policyModel) Steps(s policyState, to search.Visit[policyState]) {
	for c := range s.running.All {
		if s.changes < m.changes {
			m.changeSteps(s, c, to)
		}
		m.spreadSteps(s, c, to)
	}
	if next, c := s, s.running.Size(); c < m.controls {
		next.running.Put(c, true)
		to(search.Step{Format: "control %d starts from an old copy", A: c}, next)
		for from := range s.running.All {
			next.atControl[c] = s.atControl[from]
			to(search.Step{Format: "control %d starts from the data of control %d", A: c, B: from}, next)
		}
	}
	for a := range int8(3) {
		b, shows := (a+1)%3, search.WholeAnswer
		switch t := m.join(s.atNode[a], s.atNode[b], stamp{}); {
		case s.atNode[a].purged && s.stands(undo):
			shows = search.ShortAnswer
		case t.unconfirmed:
			shows = search.Doubted
		case t.deleted && s.stands(undo), !t.deleted && s.stands(deletion):
			shows = search.ShortAnswer
		}
		to(search.Step{Format: "a query polls nodes %d and %d", A: a, B: b, Shows: shows}, s)
	}
}

// publish gives control c a new table.
func (s policyState) publish(c int8, t table) policyState {
	t.made[c] = s.atControl[c].made[c] + 1
	s.atControl[c], s.stored[c] = t, 0
	s.changes++
	return s
}

func (m policyModel) changeSteps(s policyState, c int8, to search.Visit[policyState]) {
	own := s.atControl[c]
	next := stamp{c, own.made[c] + 1}
	mayUndo := !own.floor && (!own.rivalFloor || s.stored[c] == members || m.without == everyNode)
	for kind, format := range []string{undo: "control %d undoes the deletion", deletion: "control %d deletes the tenant again"} {
		if t, other := own, s.commands[1-kind].at; s.commands[kind].at.nth == 0 && (kind == deletion || mayUndo) {
			t.by, t.deleted, t.rivalFloor = next, kind == deletion, t.rivalFloor && kind == deletion
			t.unconfirmed = t.rivalFloor
			after := s.publish(c, t)
			after.commands[kind] = command{at: next, waits: true, knew: other.nth > 0 && own.has(other)}
			to(search.Step{Format: format, A: c}, after)
		}
	}
	if t := own; t.deleted && !t.floor && !t.unconfirmed {
		t.floor = true
		to(search.Step{Format: "the grace ends at control %d", A: c}, s.publish(c, t))
	}
	if t := own; t.floor && !t.purged && !t.unconfirmed && s.stored[c].Size() >= 2 {
		t.purged = true
		to(search.Step{Format: "control %d purges the rows", A: c, Shows: search.Released}, s.publish(c, t))
	}
	if own.made[c] == 0 {
		to(search.Step{Format: "control %d stamps the table", A: c}, s.publish(c, own))
	} else if t, stored := own, s.stored[c].Size(); stored >= 2 || (stored == 1 && m.without == settledBy) {
		t.settled = stamp{c, own.made[c]}
		to(search.Step{Format: "control %d notes that its table is settled", A: c}, s.publish(c, t))
	}
	for n := range int8(3) {
		if !m.covers(own, s.atNode[n]) {
			t := own
			t.purged = t.purged && m.without == ownPurge
			after := s.publish(c, m.join(t, s.atNode[n], next))
			for kind, given := range s.commands {
				after.commands[kind].waits = given.waits && given.at.control != c
			}
			to(search.Step{Format: "control %d is rebuilt with the table of node %d", A: c, B: n}, after)
		}
	}
}

// spreadSteps has a node store a table. A report of that which is late or lost only delays steps that are optional anyway.
func (m policyModel) spreadSteps(s policyState, c int8, to search.Visit[policyState]) {
	own := s.atControl[c]
	for n := range int8(3) {
		takes := m.covers(own, s.atNode[n]) || (m.without == comparedTo && own.version() > s.atNode[n].version())
		if !takes || (n > 0 && s.alike(n-1, n)) {
			continue
		}
		next := s
		next.atNode[n] = own
		next.stored[c].Put(n, true)
		for kind, given := range s.commands {
			if given.waits && given.at.control == c && next.stored[c].Size() >= 2 {
				next.commands[kind].waits, next.commands[kind].succeeded = false, true
			}
		}
		to(search.Step{Format: "node %d stores the table of control %d", A: n, B: c}, next)
	}
}
