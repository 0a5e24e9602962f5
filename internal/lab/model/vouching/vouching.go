// Package vouching models rules 1 to 6 and 12 of docs/replication.md: every interleaving
// of one write, one later read, restarts, lost disks and moves on one shard.
//
// A read that starts after the write was saved, and completes, must learn of the write.
//
// Here a seal is simply right, and one disk is lost at a time; package starts has the
// rest. Rows, and so release and disowning, are in package shrinking.
package vouching

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/lab/model/search"
)

// MaxEpochs is the most epochs that a search can explore.
const MaxEpochs = 6

const (
	nodeCount = 4
	none      = search.None
)

type (
	set   = search.Set
	step  = search.Step
	visit = search.Visit[state]
)

// config is the control plane's record of the shard at one epoch.
type config struct {
	members          set
	leaving, joining int8
}

type node struct {
	epoch   int8 // none until it has registered after a start
	proven  bool
	knows   bool // the write is in its known extent
	damaged bool // it really lost memory and has not recovered; invisible to the protocol
	heard   set  // peers merged from at this epoch
	// unpromised says that its seal has no mark for the write, which it coordinates.
	// testifies says that it has abandoned the write.
	unpromised, testifies bool
}

type write struct {
	coordinator, epoch int8
	acks               set // counted at any later time, so an ack may outlive its sender's disk
	abandoned, saved   bool
}

// pendingAt reports whether n has sent the write and may still commit it itself.
func (w write) pendingAt(n, epoch int8) bool {
	return !w.saved && w.coordinator == n && w.epoch == epoch && !w.acks.Has(n)
}

type read struct {
	epoch   int8
	replies set
}

type state struct {
	configs  [MaxEpochs]config
	epoch    int8
	restarts int8
	nodes    [nodeCount]node
	write    write
	read     read
}

const (
	proveAfterStart search.Clause = "1: a start without a seal is unproven"
	askControlPlane search.Clause = "2: a start reads the current epoch"
	hearBothPeers   search.Clause = "3: proof needs both other members"
	ownCommit       search.Clause = "4: the coordinator is one of the two"
	drainSentWrites search.Clause = "5: a catch-up waits for writes already sent"
	mutedLeaver     search.Clause = "6: a leaving member does not count"
	provenSources   search.Clause = "6: a joiner inherits from proven members"
	noLateAck       search.Clause = "12: an abandoned write is never reported saved"
	promiseFirst    search.Clause = "12: a write is promised in the seal before it is reported saved"
)

// FewestEpochs and FewestRestarts are the bounds within which every clause is needed.
const (
	FewestEpochs   = 3
	FewestRestarts = 1
)

// Checks returns a search of so many epochs and restarts, and a small one without each clause.
func Checks(epochs, restarts int8) []search.Check {
	name := fmt.Sprintf("%d epochs and %d restarts", epochs, restarts)
	checks := []search.Check{search.Holds(name, model{"", epochs, restarts})}
	for _, clause := range []search.Clause{
		proveAfterStart, askControlPlane, hearBothPeers, ownCommit, drainSentWrites,
		mutedLeaver, provenSources, noLateAck, promiseFirst,
	} {
		small := model{clause, FewestEpochs, FewestRestarts}
		checks = append(checks, search.Needs("three epochs and one restart", small, clause, search.ShortAnswer))
	}
	return checks
}

type model struct {
	without          search.Clause
	epochs, restarts int8
}

func (m model) keeps(c search.Clause) bool { return m.without != c }

func (model) Start() state {
	s := state{write: write{coordinator: none}}
	s.configs[0] = config{search.Of(0, 1, 2), none, none}
	for n := range s.configs[0].members.All {
		s.nodes[n].proven = true
	}
	return s
}

func (m model) counts(cfg config, n int8) bool {
	return cfg.members.Has(n) && (n != cfg.leaving || !m.keeps(mutedLeaver))
}

func (s *state) adopt(n, epoch int8) {
	nd, cfg := &s.nodes[n], s.configs[epoch]
	nd.epoch, nd.heard = epoch, 0
	if !cfg.members.Has(n) {
		nd.proven, nd.knows = false, false
	}
}

func (s *state) publish(cfg config) {
	s.epoch++
	s.configs[s.epoch] = cfg
	for n := range int8(nodeCount) {
		if !cfg.members.Has(n) {
			s.nodes[n].damaged = false
		}
	}
}

func (m model) controlSteps(s state, to visit) {
	if s.epoch+1 >= m.epochs {
		return
	}
	cfg := s.configs[s.epoch]
	if cfg.joining == none {
		spare := (^cfg.members).First()
		for n := range int8(nodeCount) {
			if cfg.members.Has(n) {
				t := s
				t.publish(config{cfg.members, n, spare})
				to(step{Format: "control begins a move from %d to %d", A: n, B: spare}, t)
			}
		}
		return
	}
	t := s
	t.publish(config{cfg.members, none, none})
	to(step{Format: "control abandons the move"}, t)

	if j := s.nodes[cfg.joining]; j.epoch == s.epoch && j.heard.Size() >= 2 {
		t := s
		t.publish(config{cfg.members&^search.Of(cfg.leaving) | search.Of(cfg.joining), none, none})
		t.adopt(cfg.joining, t.epoch)
		t.nodes[cfg.joining].proven = true
		to(step{Format: "node %d finishes the move", A: cfg.joining}, t)
	}
}

func (m model) restartSteps(s state, n int8, to visit) {
	if s.restarts == m.restarts {
		return
	}
	old := s.nodes[n]
	s.restarts++
	s.nodes[n] = node{
		epoch: none, knows: old.knows, damaged: old.damaged, testifies: old.testifies,
		proven: old.proven && !m.keeps(proveAfterStart),
	}
	if !s.write.saved && s.write.coordinator == n {
		s.write.abandoned = true
	}
	to(step{Format: "node %d restarts", A: n}, s)

	sealed := s
	sealed.nodes[n].proven, sealed.nodes[n].testifies = old.proven, old.testifies || old.unpromised
	to(step{Format: "node %d restarts with a seal", A: n}, sealed)

	for p := range int8(nodeCount) {
		if p != n && s.nodes[p].damaged {
			return // two disks lost at once is a doubt, which is never answered as complete
		}
	}
	s.nodes[n].knows, s.nodes[n].damaged = false, s.configs[s.epoch].members.Has(n)
	to(step{Format: "node %d restarts on an old or empty disk", A: n}, s)
}

func (m model) epochSteps(s state, n int8, to visit) {
	first := s.nodes[n].epoch + 1
	if first == 0 && m.keeps(askControlPlane) {
		first = s.epoch
	}
	for e := first; e <= s.epoch; e++ {
		t := s
		t.adopt(n, e)
		to(step{Format: "node %d learns epoch %d", A: n, B: e}, t)
	}
}

// catchUpSteps lets a restarted member or a joiner merge one peer's known extent.
func (m model) catchUpSteps(s state, n int8, to visit) {
	nd := s.nodes[n]
	if nd.epoch == none || nd.proven {
		return
	}
	cfg := s.configs[nd.epoch]
	joiner := cfg.joining == n
	if !joiner && !cfg.members.Has(n) {
		return
	}
	for p := range int8(nodeCount) {
		peer := s.nodes[p]
		if p == n || !cfg.members.Has(p) || nd.heard.Has(p) || peer.epoch != nd.epoch {
			continue
		}
		if joiner && !peer.proven && m.keeps(provenSources) {
			continue
		}
		if s.write.pendingAt(p, peer.epoch) && m.keeps(drainSentWrites) {
			continue
		}
		t := s
		me := &t.nodes[n]
		me.knows = me.knows || (peer.knows && !peer.testifies)
		me.heard |= search.Of(p)
		if !joiner && (me.heard.Size() == 2 || !m.keeps(hearBothPeers)) {
			me.proven, me.damaged, me.heard = true, false, 0
		}
		to(step{Format: "node %d merges the known of %d", A: n, B: p}, t)
	}
}

func (m model) writeSteps(s state, n int8, to visit) {
	nd, w := s.nodes[n], s.write
	if nd.epoch == none || !m.counts(s.configs[nd.epoch], n) || (!nd.proven && nd.heard == 0) {
		return
	}
	t := s
	switch {
	case w.coordinator == none:
		t.write.coordinator, t.write.epoch, t.nodes[n].unpromised = n, nd.epoch, true
		to(step{Format: "node %d coordinates the write", A: n}, t)
	case w.saved:
	case w.epoch == nd.epoch:
		t.nodes[n].knows = true
		t.write.acks |= search.Of(n)
		to(step{Format: "node %d commits it", A: n}, t)
	}
}

// readSteps follows only replies that lack the write: any other read succeeds.
func (m model) readSteps(s state, n int8, to visit) {
	nd := s.nodes[n]
	if !s.write.saved || nd.epoch == none || !nd.proven || nd.knows || !m.counts(s.configs[nd.epoch], n) {
		return
	}
	if s.read.replies == 0 || s.read.epoch == nd.epoch {
		s.read = read{nd.epoch, s.read.replies | search.Of(n)}
		st := step{Format: "node %d vouches without the write", A: n}
		if s.read.replies.Size() == 2 {
			st.Shows = search.ShortAnswer
		}
		to(st, s)
	}
}

func (m model) Steps(s state, onward visit) {
	to := func(st step, next state) {
		if !next.write.abandoned { // it will never be saved, so no read can miss it
			onward(st, next)
		}
	}
	m.controlSteps(s, to)
	if w := s.write; w.acks.Size() >= 2 && (w.acks.Has(w.coordinator) || !m.keeps(ownCommit)) {
		t := s
		t.write, t.nodes[w.coordinator].unpromised = write{saved: true}, !m.keeps(promiseFirst)
		to(step{Format: "the client is told that it is saved"}, t)
	}
	if w := s.write; w.coordinator != none && !w.saved {
		t := s
		t.write.abandoned, t.nodes[w.coordinator].testifies = m.keeps(noLateAck), true
		to(step{Format: "node %d abandons the write", A: w.coordinator}, t)
	}
	for n := range int8(nodeCount) {
		m.restartSteps(s, n, to)
		m.epochSteps(s, n, to)
		m.catchUpSteps(s, n, to)
		m.writeSteps(s, n, to)
		m.readSteps(s, n, to)
	}
}
