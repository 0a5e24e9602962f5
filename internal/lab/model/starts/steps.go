package starts

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

func (m model) Steps(s state, onward visit) {
	to := func(st step, next state) {
		next.forgetUnused()
		onward(st, next)
	}
	for n := range nodes.All {
		m.startSteps(s, n, to)
		m.proposalSteps(s, n, to)
		m.forgetSteps(s, n, to)
		m.witnessSteps(s, n, to)
	}
	for p := range int8(processCount) {
		if s.processes[p].running {
			s.epochSteps(p, to)
			m.catchUpSteps(&s, p, to)
			m.readSteps(&s, p, to)
		}
	}
	m.writeSteps(s, to)
}

// epochSteps lets a process hear of a newer record in its own time.
func (s *state) epochSteps(p int8, to visit) {
	me := s.processes[p]
	for epoch := me.epoch + 1; epoch <= s.epoch; epoch++ {
		next := *s
		if me.fencedAt != 0 && epoch >= me.fencedAt {
			next.processes[p] = process{}
			to(step{Format: "process %d sees that it is fenced, and stops", A: p}, next)
			return
		}
		next.processes[p].epoch, next.processes[p].heard = epoch, 0
		to(step{Format: "process %d learns a newer record", A: p}, next)
	}
}

// awaited returns the members that n has yet to merge from.
func (r record) awaited(n int8, heard set) set {
	if r.excused.Has(n) {
		heard |= r.forgotten
	}
	return nodes &^ search.Of(n) &^ heard
}

// lost returns the members that are marked for having lost data.
func (r record) lost() set { return r.forgetful &^ r.unchecked }

// hides reports whether n has lost what would show other's disk to be old, and other has no mark.
func (r record) hides(n, other int8) bool { return r.lost().Has(n) && !r.forgetful.Has(other) }

// catchUpSteps lets an unproven process merge from any machine of a peer, at one epoch.
func (m model) catchUpSteps(s *state, p int8, to visit) {
	me := s.processes[p]
	if me.proven {
		return
	}
	r := s.records[me.epoch]
	for q := range int8(processCount) {
		peer := s.processes[q]
		if !peer.running || peer.epoch != me.epoch || !r.awaited(nodeOf(p), me.heard).Has(nodeOf(q)) {
			continue
		}
		if m.keeps(emptyPeer) && !peer.proven && (r.hides(nodeOf(p), nodeOf(q)) || r.hides(nodeOf(q), nodeOf(p))) {
			continue
		}
		if m.suspends && m.keeps(awaitWitnesses) && s.awaited.Has(nodeOf(p)) && !peer.proven {
			continue
		}
		next := *s
		merged := &next.processes[p]
		merged.knows = me.knows || peer.knows
		merged.heard.Put(nodeOf(q), true)
		if r.awaited(nodeOf(p), merged.heard) == 0 {
			next.prove(p)
		}
		next.updateSeal(p)
		to(step{Format: "process %d merges the known of %d", A: p, B: q}, next)
	}
}

func (m model) mayCommit(s *state, p int8) bool {
	me := s.processes[p]
	r := s.records[me.epoch]
	needsBoth := r.forgetful.Has(nodeOf(p)) && m.keeps(bothBeforeAck)
	return me.running && !r.halted && (me.proven || (me.heard != 0 && !needsBoth))
}

// writeSteps saves the write on nodes 0 and 1. The nodes are alike, so any other pair would do the same.
func (m model) writeSteps(s state, to visit) {
	if s.saved {
		return
	}
	for p := range search.Of(0, nodeCount).All {
		for q := range search.Of(1, 1+nodeCount).All {
			if !m.mayCommit(&s, p) || !m.mayCommit(&s, q) || s.processes[p].epoch != s.processes[q].epoch {
				continue
			}
			next := s
			next.saved, next.processes[p].knows, next.processes[q].knows = true, true, true
			if m.keeps(sealBeforeAck) {
				next.updateSeal(p)
				next.updateSeal(q)
			}
			to(step{Format: "processes %d and %d save the write", A: p, B: q}, next)
		}
	}
}

// readSteps follows only the replies that lack the write, since any other makes the answer whole.
func (m model) readSteps(s *state, p int8, to visit) {
	me, next := s.processes[p], *s
	st := step{Format: "process %d vouches", A: p}
	switch {
	case !s.saved || !me.proven || (s.awaited != 0 && !m.suspends) || s.records[me.epoch].unheeded:
		return
	case s.records[me.epoch].doubted:
		st.Shows = search.Doubted
	case me.knows:
		st.Shows = search.WholeAnswer
	case s.read.lacking == 0 || s.read.epoch == me.epoch:
		st.Format = "process %d vouches without the write"
		next.read = read{me.epoch, s.read.lacking | search.Of(nodeOf(p))}
		if next.read.lacking.Size() == 2 {
			st.Shows = search.ShortAnswer
		}
	}
	to(st, next)
}
