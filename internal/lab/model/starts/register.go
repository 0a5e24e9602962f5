package starts

import "github.com/corvane-telemetry/stemma/internal/lab/model/search"

// A node that is down is only a slow one, so the end of one start, whatever
// befalls its machine, and the registration of the next are a single step.

// ending is how a start ends.
type ending uint8

const (
	crash ending = iota
	cleanStop
	// replacement leaves it running, and the next start is on an empty machine.
	replacement
)

// memory is what becomes of the mirror.
type memory uint8

const (
	kept memory = iota
	rebooted
	// unmounted: the next start neither sees the mirror nor changes it.
	unmounted
)

// disk is what becomes of the data.
type disk uint8

const (
	intact disk = iota
	wiped
	// rolledBack loses the write, and too little else for a count of commits to show it.
	rolledBack
)

type mishap struct {
	ending ending
	memory memory
	disk   disk
	format string
}

// mishaps is every way from one start to the next.
var mishaps = func() []mishap {
	all := []mishap{{replacement, rebooted, wiped, "node %d starts on a new machine, and the old one runs on"}}
	for e, how := range []string{crash: "crashes", cleanStop: "stops cleanly"} {
		for m, with := range []string{kept: "with its mirror", rebooted: "after a reboot", unmounted: "with its mirror out of sight"} {
			for d, on := range []string{intact: "the same disk", wiped: "an empty disk", rolledBack: "an old copy of its disk"} {
				all = append(all, mishap{ending(e), memory(m), disk(d), "node %d " + how + ", and starts on " + on + ", " + with})
			}
		}
	}
	return all
}()

// allows reports whether a mishap is in the scenario, and in the fault model.
func (m model) allows(s *state, n int8, h mishap) bool {
	others := nodes &^ search.Of(n)
	switch {
	case h.disk == rolledBack && s.unnoticed&others != 0:
		return false // two rollbacks that no witness can tell
	case h.ending == replacement:
		return m.twins && !s.processes[n+nodeCount].running && s.twinCount() < maxTwins
	default:
		return m.seals || (h.ending == crash && h.memory == rebooted)
	}
}

func (m model) startSteps(s state, n int8, to visit) {
	if s.starts == m.starts || !s.processes[n].running {
		return
	}
	s.starts++
	for _, h := range mishaps {
		if m.allows(&s, n, h) {
			next := s
			next.befall(n, h)
			m.register(&next, n, h)
			to(step{Format: h.format, A: n}, next)
		}
	}
}

// befall ends a node's start, and leaves its machine as the next one finds it.
func (s *state) befall(n int8, h mishap) {
	old := &s.processes[n]
	switch h.ending {
	case cleanStop:
		s.stops[n] = seal{latest, old.proven, old.knows}
	case replacement:
		s.processes[n+nodeCount] = *old
	case crash:
	}
	if h.memory == rebooted {
		s.mirrors[n] = seal{}
	}
	if h.disk != intact {
		old.knows = false
		s.unnoticed.Put(n, h.disk == rolledBack && !s.records[s.epoch].lost().Has(n))
	}
}

// register is control's answer to a start.
func (m model) register(s *state, n int8, h mishap) {
	knows := s.processes[n].knows
	evidence := m.evidence(s, n, h)
	if m.keeps(mirrorMerged) {
		knows = knows || evidence.knows
	}
	proven := evidence.proven || (evidence.age != absent && !m.keeps(sealListsProof))
	spared := proven || (evidence.age != absent && !m.keeps(markUnproven))
	stop := s.stops[n]
	noticed := h.disk == wiped || (stop.age == latest && stop.knows != s.processes[n].knows)
	switch r := s.records[s.epoch]; {
	case noticed && !spared:
		m.mark(s, n, h.ending == replacement)
	case !proven && r.forgetful.Has(n) && r.displaced&^search.Of(n) != 0 && m.keeps(markAgain):
		renewed := s.publish()
		renewed.excused.Put(n, false)
		renewed.doubted = r.doubted || s.saved
	case !proven && r.excused.Has(n):
		s.publish().excused.Put(n, false)
	}

	s.processes[n] = process{running: true, epoch: s.epoch, knows: knows}
	if proven {
		s.prove(n)
	}
	switch {
	case h.memory == unmounted && s.mirrors[n].age != absent:
		s.mirrors[n].age = outdated
	case h.memory != unmounted && m.seals:
		s.mirrors[n] = seal{latest, proven, knows}
	}
	if s.stops[n].age = outdated; m.keeps(digestIsLatest) || stop.age == absent {
		s.stops[n] = seal{}
	}
}

// evidence returns the seal that control accepts, with the known that it adds to the disk's.
func (m model) evidence(s *state, n int8, h mishap) seal {
	mirror, stop := s.mirrors[n], s.stops[n]
	if h.memory != unmounted && (mirror.age == latest || (mirror.age == outdated && !m.keeps(mirrorIsLatest))) {
		return mirror
	}
	if stop.age != absent && (stop.knows == s.processes[n].knows || !m.keeps(digestMatches)) {
		return seal{age: stop.age, proven: stop.proven}
	}
	return seal{}
}

// mark records that a member has lost data.
func (m model) mark(s *state, n int8, displaced bool) {
	r := &s.records[s.epoch]
	if m.keeps(newDiskNewEpoch) {
		r = s.publish()
	}
	if twin := &s.processes[n+nodeCount]; displaced && m.keeps(newDiskNewEpoch) && m.keeps(fence) {
		twin.fencedAt = s.epoch
	}
	s.unnoticed.Put(n, false)
	r.forgetful.Put(n, true)
	r.unchecked.Put(n, false)
	r.excused.Put(n, false)
	r.displaced.Put(n, displaced || r.displaced.Has(n))
	if r.forgetful.Size() >= 2 && m.keeps(twoMarksDoubt) {
		r.doubted = r.doubted || s.saved
	}
	if r.displaced.Size() >= 2 {
		// The doubt has no end, so it also covers what the old machines save from now on.
		r.doubted, r.halted = true, m.keeps(halt)
	}
}

// proposalSteps are the changes that control makes for a node's latest start, at the epoch that it names.
func (m model) proposalSteps(s state, n int8, to visit) {
	me, r := s.processes[n], s.records[s.epoch]
	if !me.running || me.epoch != s.epoch {
		return
	}
	if r.forgetful.Has(n) && (me.proven || !m.keeps(markUntilProven)) {
		next := s
		cleared := next.publish()
		cleared.forgetful.Put(n, false)
		cleared.unchecked.Put(n, false)
		cleared.displaced.Put(n, false)
		to(step{Format: "control clears the mark of %d", A: n}, next)
	}
	if !me.proven && !r.forgetful.Has(n) && r.lost() != 0 && m.keeps(emptyPeer) {
		next := s
		marked := next.publish()
		marked.forgetful.Put(n, true)
		marked.unchecked.Put(n, true)
		marked.excused.Put(n, false)
		marked.doubted = r.doubted || s.saved
		to(step{Format: "control marks %d, whose disk only a peer that lost data could have borne out", A: n}, next)
	}
	if !me.proven && !r.excused.Has(n) && r.forgotten != 0 && r.awaited(n, me.heard) == r.forgotten {
		next := s
		excused := next.publish()
		excused.excused.Put(n, true)
		excused.doubted = r.doubted || (s.saved && m.keeps(forgetDoubt))
		to(step{Format: "control excuses %d from hearing the forgotten node", A: n}, next)
	}
}

// forgetSteps destroys a node, and has an operator say so.
func (m model) forgetSteps(s state, n int8, to visit) {
	if m.forgets && s.records[s.epoch].forgotten == 0 {
		s.processes[n], s.mirrors[n], s.stops[n] = process{}, seal{}, seal{}
		s.publish().forgotten = search.Of(n)
		to(step{Format: "node %d is destroyed and forgotten", A: n}, s)
	}
}
