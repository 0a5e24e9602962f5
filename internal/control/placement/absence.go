package placement

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// togetherWithin, times Policy.StandInAfter, is how close two silences must begin to be taken for one outage.
const togetherWithin = 4

// noWait is the Patience with a node that is not waited for. Zero would mean the long wait.
const noWait = time.Nanosecond

// Absences decides how long each node that is away is waited for. Its zero value has seen none.
//
// A node that falls silent alone has probably broken, so its rows are soon copied. A node that was stopped, or
// that went together with others, will probably come back with its disk, and copying would be wasted.
type Absences struct {
	known map[quorum.NodeID]absence
	// writtenOff has the nodes whose wait ended while the brake was off, and that have not been back since.
	writtenOff map[quorum.NodeID]bool
}

// absence is what is remembered of a node until it has returned for good.
type absence struct {
	// accompanied is its Quiet when it was last seen not to be alone.
	accompanied time.Duration
	// alone says that it has since been so, for too long to be part of another outage. The end of its short wait is then fixed.
	alone bool
	// withMachine says that its whole machine went. That takes long to boot, and its nodes then start one by one.
	withMachine bool
}

// Accompanied returns a node's Quiet when it was last away together with others.
func (a *Absences) Accompanied(id quorum.NodeID) time.Duration { return a.known[id].accompanied }

// Recall takes up what Accompanied returned under an earlier controller.
func (a *Absences) Recall(id quorum.NodeID, accompanied time.Duration) {
	if a.known == nil {
		a.known = map[quorum.NodeID]absence{}
	}
	a.known[id] = absence{accompanied: accompanied}
}

// Time sets Patience for those of the nodes that are waited for less than Policy.ReplaceAfter.
// For one that is not quiet yet, it is what it would be if the node stayed away. It also sets WrittenOff.
func (a *Absences) Time(nodes []Node, p Policy) {
	for i, n := range nodes {
		nodes[i].WrittenOff = (!n.Live || n.Evicted) && n.Vacated || a.writtenOff[n.ID] && (!n.Live || n.Evicted || n.Unsteady)
	}
	braked := Braked(nodes, p)
	a.setPatience(nodes, braked, p)
	// While no keeper can read its rows, nothing could take another's place.
	readable := slices.ContainsFunc(nodes, func(n Node) bool { return n.Role != quorum.MemberOnly && n.Live && !n.BucketAway })
	before := a.writtenOff
	a.writtenOff = map[quorum.NodeID]bool{}
	for i, n := range nodes {
		if n.WrittenOff && before[n.ID] || !braked && n.IsGivenUp(p) && (readable || n.Role != quorum.KeeperOnly) {
			nodes[i].WrittenOff, a.writtenOff[n.ID] = true, true
		}
	}
}

func (a *Absences) setPatience(nodes []Node, braked bool, p Policy) {
	counts := func(n Node) bool { return !n.Forgotten && !n.Drained }
	away := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !counts(n) || n.Live && n.Quiet < p.StandInAfter })
	present, known := presentByZone(nodes, p), map[quorum.NodeID]absence{}
	// A machine is up while one of its nodes is in touch, and may be until all are quiet.
	up, mayBeUp := map[quorum.Site]bool{}, map[quorum.Site]bool{}
	for _, n := range nodes {
		if n.Machine != "" && counts(n) && n.Quiet < p.StandInAfter {
			up[n.Site()], mayBeUp[n.Site()] = up[n.Site()] || n.Live, true
		}
	}
	for i, n := range nodes {
		quiet := n.Quiet >= p.StandInAfter
		if n.Evicted && n.Health == health.Failed && !ManyFailed(nodes) {
			nodes[i].Patience = absence{}.shortWait(n, p)
		}
		var past absence
		if quiet && a.known[n.ID].accompanied <= n.Quiet || n.Unsteady {
			past = a.known[n.ID]
			known[n.ID] = past
		}
		if !counts(n) || n.Stopped || n.Evicted && !quiet {
			continue
		}
		wentAlong := slices.ContainsFunc(away, func(o Node) bool {
			return o.Site() != n.Site() && !o.Stopped && !a.known[o.ID].alone && (!quiet || o.Quiet >= p.StandInAfter) && (o.Quiet-n.Quiet).Abs() <= togetherWithin*p.StandInAfter
		})
		remembered := past.withMachine
		past.withMachine = past.withMachine || !past.alone && wentWithMachine(n, away, up, p)
		together := wentAlong && !past.alone || isLastOfItsZone(n, present[n.Role], p)
		if quiet && !past.alone {
			// A rack's nodes come back one by one, so the last has the whole of the short wait from when it was left alone.
			// A rebuild that has begun is not called off because another node goes.
			if past.alone = !together && n.Quiet >= min((togetherWithin+1)*p.StandInAfter, past.accompanied+past.shortWait(n, p)); together {
				past.accompanied = n.Quiet
			}
			known[n.ID] = absence{past.accompanied, past.alone, remembered || past.withMachine && !mayBeUp[n.Site()]}
		}
		if braked || together {
			continue
		}
		nodes[i].Patience = min(past.accompanied+past.shortWait(n, p), p.ReplaceAfter)
		if !quiet { // or a very short wait would end between two heartbeats
			nodes[i].Patience = max(nodes[i].Patience, p.StandInAfter)
		}
	}
	a.known = known
}

// shortWait returns how long a node that has probably broken is waited for.
func (a absence) shortWait(n Node, p Policy) time.Duration {
	if n.HasLostItsDisk() {
		return noWait
	}
	if a.withMachine {
		return max(p.ReplaceMachineAfter, p.ReplaceLoneAfter)
	}
	return p.ReplaceLoneAfter
}

// wentWithMachine reports whether no node of n's machine is up, and another fell silent together with it.
func wentWithMachine(n Node, away []Node, up map[quorum.Site]bool, p Policy) bool {
	return !up[n.Site()] && slices.ContainsFunc(away, func(o Node) bool {
		return o.ID != n.ID && o.Site() == n.Site() && (o.Quiet-n.Quiet).Abs() <= togetherWithin*p.StandInAfter
	})
}

// HasLostItsDisk reports whether the node is evicted because its disk has gone, or refuses writes.
// One that hangs is often only overloaded, and rebuilding it would overload the next.
func (n Node) HasLostItsDisk() bool { return n.Evicted && n.Health == health.Failed && !n.Hung }

// isPresent reports whether a node could take over from another.
func isPresent(n Node, p Policy) bool { return n.Serves() && n.Quiet < p.StandInAfter }

// presentByZone counts, for each role, the nodes that could take over some of its work.
func presentByZone(nodes []Node, p Policy) map[quorum.Role]map[string]int {
	present := map[quorum.Role]map[string]int{quorum.Both: {}, quorum.MemberOnly: {}, quorum.KeeperOnly: {}}
	for role, zones := range present {
		for _, n := range nodes {
			if isPresent(n, p) && (role == quorum.Both || n.Role == quorum.Both || n.Role == role) {
				zones[n.Zone]++
			}
		}
	}
	return present
}

// isLastOfItsZone reports whether no other node of a node's zone is present, and too few zones are left without it.
func isLastOfItsZone(n Node, present map[string]int, p Policy) bool {
	others, zones := present[n.Zone], len(present)
	if isPresent(n, p) {
		others, zones = others-1, zones-1
	}
	return others == 0 && zones < quorum.Replicas
}
