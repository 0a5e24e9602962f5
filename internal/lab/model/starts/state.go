package starts

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

type (
	set   = search.Set
	step  = search.Step
	visit = search.Visit[state]
)

const (
	// Process n is the latest start of node n, and process n+nodeCount its twin: a
	// replaced machine that is still running.
	nodeCount, processCount = 3, 6

	nodes set = 0b111
	// Two twins are enough for a quorum.
	maxTwins = 2
	// Each start makes at most two epochs, one for its mark and one that clears it. So does each excuse, and each late witness.
	maxEpochs = 12
)

func nodeOf(process int8) int8 { return process % nodeCount }

// record is the shard's at one epoch.
type record struct {
	forgetful, unchecked, displaced, excused, forgotten set
	// doubted says that a doubt covers the write. One that ends before the write was saved does not.
	doubted, halted bool
	// unheeded says that the record is from before control heard a late witness. Reads at it are not checked.
	unheeded bool
}

type process struct {
	running bool
	epoch   int8
	// fencedAt is the epoch that shows this start to be an earlier one, or 0.
	fencedAt      int8
	proven, knows bool
	// heard is the peers merged from at this epoch.
	heard set
}

type sealAge uint8

const (
	absent sealAge = iota
	// latest: the seal is of the node's latest start, and outdated: of an earlier one.
	latest
	outdated
)

// seal is what a seal or a clean stop says.
type seal struct {
	age           sealAge
	proven, knows bool
}

// read has the nodes that have vouched without the write, at one epoch.
type read struct {
	epoch   int8
	lacking set
}

type state struct {
	records   [maxEpochs]record
	epoch     int8
	processes [processCount]process
	// seals are on the machines of the latest starts, and stops with control.
	seals, stops [nodeCount]seal
	starts       int8
	saved        bool
	read         read
	// unnoticed is the nodes that lost data of which no witness can tell, and are not proven again. The protocol does not see it.
	unnoticed set
	// awaited is the nodes of whose rollback a witness has yet to tell, and unsealed those that have started without a seal since the write.
	awaited, unsealed set
}

func (m model) Start() (s state) {
	for n := range nodes.All {
		s.processes[n] = process{running: true, proven: true}
		if m.seals {
			s.seals[n] = seal{age: latest, proven: true}
		}
	}
	return s
}

// publish begins an epoch, and returns its record for the caller to change.
func (s *state) publish() *record {
	s.epoch++
	s.records[s.epoch] = s.records[s.epoch-1]
	s.records[s.epoch].unheeded = false
	return &s.records[s.epoch]
}

func (s *state) twinCount() (count int8) {
	for _, twin := range s.processes[nodeCount:] {
		if twin.running {
			count++
		}
	}
	return count
}

// updateSeal brings a process's seal up to date, if it keeps one.
func (s *state) updateSeal(p int8) {
	if p < nodeCount && s.seals[p].age == latest {
		s.seals[p].proven, s.seals[p].knows = s.processes[p].proven, s.processes[p].knows
	}
}

func (s *state) prove(p int8) {
	s.processes[p].proven, s.processes[p].heard = true, 0
	s.unnoticed.Put(p, false)
}

// forgetUnused clears the records that no process can still adopt or be at, so that equal states have one form.
func (s *state) forgetUnused() {
	oldest := s.epoch
	for _, p := range s.processes {
		if p.running {
			oldest = min(oldest, p.epoch)
		}
	}
	if oldest == 0 {
		return
	}
	var records [maxEpochs]record
	copy(records[:], s.records[oldest:])
	s.records, s.epoch = records, s.epoch-oldest
	for i := range s.processes {
		if p := &s.processes[i]; p.running {
			p.epoch, p.fencedAt = p.epoch-oldest, max(p.fencedAt-oldest, 0)
		}
	}
	if s.read.epoch -= oldest; s.read.epoch < 0 {
		s.read = read{}
	}
}
