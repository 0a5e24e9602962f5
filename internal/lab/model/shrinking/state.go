package shrinking

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

type (
	set   = search.Set
	step  = search.Step
	visit = search.Visit[state]
)

const (
	nodeCount     = 4
	nodes     set = 0b1111
	none          = search.None
	// mover is the node that leaves first. Only it releases or forgets, since the node that it later replaces is alike.
	mover = 0
	// A move is two epochs, and one more takes the mover off the record.
	maxEpochs = 6
)

// record is the shard's at one epoch. Each set but members has at most one node.
type record struct{ members, leaving, joining, former set }

// voters returns the members that count.
func (r record) voters() set { return r.members &^ r.leaving }

// writePhase is how far the write has got.
type writePhase uint8

const (
	unwritten writePhase = iota
	// sending: its coordinator has committed it, and waits for an ack.
	sending
	saved
	// failed: it will never be reported as saved.
	failed
)

type write struct {
	phase writePhase
	// The rest is set only while it is sending. acked says that a peer has committed it.
	coordinator, epoch int8
	acked              bool
}

// dropPhase is how far a node has got with giving up rows or keys.
type dropPhase uint8

const (
	idle dropPhase = iota
	// deciding: nothing has been touched, and a newer epoch ends it.
	deciding
	// dropping: the epoch has been checked for the last time, and the disk is at work.
	dropping
	// reporting: the node has asked control to take it off the record.
	reporting
)

// drop is the mover's release, or its forgetting of keys.
type drop struct {
	phase dropPhase
	epoch int8
	// knew and held are what the node had when it began.
	knew, held bool
	// waiting is the members that have not answered.
	waiting set
	// faults counts those since it began. The protocol cannot see this.
	faults int8
}

func (d drop) isDropping(n int8) bool { return d.phase == dropping && n == mover }

// inquiry is a member's search for the write, which it lacks. It is followed only while no answer has the rows.
type inquiry struct {
	open         bool
	asker, epoch int8
	wasSending   bool
	// answering is the holders that have checked their epoch and not yet read their store,
	// and voting those of them that were proven members then.
	answering, voting set
	answered, deniers set
	// steady is the nodes that have had the rows since it began. The protocol cannot see this.
	steady set
}

// read has the nodes that have vouched without the write, at one epoch.
type read struct {
	epoch   int8
	lacking set
}

type state struct {
	records [maxEpochs]record
	epoch   int8
	// epochs has each node's, which may be stale.
	epochs [nodeCount]int8
	// proven has the proven members, and a joiner that has inherited.
	// queued is the peers that have admitted the write and not yet synced it.
	proven, knows, holds, queued set
	// recovering is the member, if any, that has lost its disk and is not proven again.
	recovering         set
	moves, rots, wipes int8

	write           write
	release, forget drop
	inquiry         inquiry
	read            read
}

func (model) Start() (s state) {
	s.records[0].members = search.Of(0, 1, 2)
	s.proven = s.records[0].members
	return s
}

func (s *state) recordOf(n int8) record { return s.records[s.epochs[n]] }

func (s *state) publish(r record) {
	s.epoch++
	s.records[s.epoch] = r
}

// at returns the nodes that are at an epoch.
func (s *state) at(epoch int8) (at set) {
	for n := range nodes.All {
		at.Put(n, s.epochs[n] == epoch)
	}
	return at
}

// past returns the nodes that are at a later one.
func (s *state) past(epoch int8) (past set) {
	for n := range nodes.All {
		past.Put(n, s.epochs[n] > epoch)
	}
	return past
}

// answerable returns the nodes that can answer a survey at an epoch, which waits for the writes that are queued.
func (s *state) answerable(epoch int8) set { return s.at(epoch) &^ s.queued }

func (s *state) store(n int8) {
	s.knows.Put(n, true)
	s.holds.Put(n, true)
}

func (s *state) loseRows(n int8) {
	s.holds.Put(n, false)
	s.inquiry.steady.Put(n, false)
}
