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

// memory is what becomes of the seal.
type memory uint8

const (
	kept memory = iota
	rebooted
	// unmounted: the next start neither sees the seal nor changes it.
	unmounted
)

// disk is what becomes of the data.
type disk uint8

const (
	intact disk = iota
	wiped
	// rolledBack loses the write, and too little else for a count of commits to show it.
	rolledBack
	// shownLate is the same, but a witness that is away has a count that shows it.
	shownLate
)

// tenure is what becomes of control meanwhile.
type tenure uint8

const (
	same tenure = iota
	// restarted: it begins a new tenure, with all that it had stored.
	restarted
	// restored: it begins one from an old copy, and takes an earlier start of the node for the latest.
	restored
)

type mishap struct {
	ending ending
	memory memory
	disk   disk
	tenure tenure
	format string
}

// mishaps is every way from one start to the next.
var mishaps = func() []mishap {
	all := []mishap{{replacement, rebooted, wiped, same, "node %d starts on a new machine, and the old one runs on"}}
	for e, how := range []string{crash: "crashes", cleanStop: "stops cleanly"} {
		for m, with := range []string{kept: "with its seal", rebooted: "after a reboot", unmounted: "with its seal out of sight"} {
			for d, on := range []string{intact: "the same disk", wiped: "an empty disk", rolledBack: "an old copy of its disk", shownLate: "an old copy that a witness will show"} {
				for t, under := range []string{same: "", restarted: ", after control has restarted", restored: ", after control was put back"} {
					all = append(all, mishap{ending(e), memory(m), disk(d), tenure(t), "node %d " + how + ", and starts on " + on + ", " + with + under})
				}
			}
		}
	}
	return all
}()

// allows reports whether a mishap is in the scenario, and in the fault model.
func (m model) allows(s *state, n int8, h mishap) bool {
	others := nodes &^ search.Of(n)
	switch {
	case h.tenure != same && !m.tenures, h.disk == shownLate && (!m.late || !s.saved), h.disk == rolledBack && m.suspends:
		return false
	case m.late && (h.ending != crash || h.memory == unmounted):
		return false // with those, the search would take too much memory
	case s.goesUnnoticed(n, h) && s.unnoticed&others != 0:
		return false // two rollbacks that no witness can tell
	case h.ending == replacement:
		return m.twins && !s.processes[n+nodeCount].running && s.twinCount() < maxTwins
	default:
		return m.seals || (h.ending == crash && h.memory == rebooted)
	}
}

// goesUnnoticed reports whether a node may know less after a mishap, with nothing to show it.
func (s *state) goesUnnoticed(n int8, h mishap) bool {
	leftBehind := h.tenure == restored && h.memory == kept && s.seals[n].age == outdated
	return h.disk == rolledBack || (h.disk == wiped && leftBehind)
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
		if h.tenure == restored {
			break // control's copy is from before that
		}
		s.stops[n] = seal{latest, old.proven, old.knows}
	case replacement:
		s.processes[n+nodeCount] = *old
	case crash:
	}
	if h.memory == rebooted {
		s.seals[n] = seal{}
	}
	if h.disk != intact {
		old.knows = false
		s.unnoticed.Put(n, (s.goesUnnoticed(n, h) || (h.disk == shownLate && s.unnoticed.Has(n))) && !s.records[s.epoch].lost().Has(n))
	}
}

// register is control's answer to a start.
func (m model) register(s *state, n int8, h mishap) {
	knows := s.processes[n].knows
	last, stop := m.lastSeal(s, n, h), s.stops[n]
	if m.keeps(sealMerged) {
		knows = knows || last.knows
	}
	if m.late && s.saved && last.age == absent {
		s.unsealed.Put(n, true)
		s.awaited.Put(n, h.disk == shownLate || s.awaited.Has(n))
	}
	listed := last.proven || (last.age != absent && !m.keeps(sealListsProof))
	stopped := stop.age == latest || (stop.age == outdated && h.tenure == restored)
	asItStopped := stop.knows == s.processes[n].knows
	proven := listed && (h.tenure == same || !m.keeps(sealOfThisTenure))
	proven = proven || (stopped && asItStopped && stop.proven && !m.keeps(stopIsNoSeal))
	spared := proven || listed || (last.age != absent && !m.keeps(markUnproven))
	noticed := h.disk == wiped || (stopped && !asItStopped)
	switch r := s.records[s.epoch]; {
	case noticed && !spared:
		m.mark(s, n, h.ending == replacement)
	case !proven && !listed && r.forgetful.Has(n) && r.displaced&^search.Of(n) != 0 && m.keeps(markAgain):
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
	case h.memory == unmounted && s.seals[n].age != absent:
		s.seals[n].age = outdated
	case h.memory != unmounted && m.seals:
		s.seals[n] = seal{latest, proven, knows}
	}
	if s.stops[n].age = outdated; m.keeps(stopIsNoSeal) || stop.age == absent {
		s.stops[n] = seal{}
	}
}

// lastSeal returns the seal that control takes for that of the start before, if there is one.
func (m model) lastSeal(s *state, n int8, h mishap) seal {
	last := s.seals[n]
	if h.memory == unmounted || (last.age == outdated && h.tenure != restored && m.keeps(sealIsLatest)) {
		return seal{}
	}
	return last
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

// witnessSteps has control hear that an earlier start of a node was on an old disk.
func (m model) witnessSteps(s state, n int8, to visit) {
	if !s.awaited.Has(n) {
		return
	}
	s.awaited.Put(n, false)
	if !m.suspends {
		for epoch := range s.epoch + 1 {
			s.records[epoch].unheeded = true
		}
		s.read = read{}
	}
	if m.keeps(lateMark) {
		m.mark(&s, n, false)
	} else {
		s.publish()
	}
	if s.unsealed&^search.Of(n) != 0 && m.keeps(lateDoubt) {
		s.records[s.epoch].doubted = true
	}
	if m.suspends { // the answer that ends its suspension has the record too
		s.processes[n].epoch, s.processes[n].heard = s.epoch, 0
	}
	to(step{Format: "a witness shows that %d has started on an old disk", A: n}, s)
}

// forgetSteps destroys a node, and has an operator say so.
func (m model) forgetSteps(s state, n int8, to visit) {
	if m.forgets && s.records[s.epoch].forgotten == 0 {
		s.processes[n], s.seals[n], s.stops[n] = process{}, seal{}, seal{}
		s.publish().forgotten = search.Of(n)
		to(step{Format: "node %d is destroyed and forgotten", A: n}, s)
	}
}
