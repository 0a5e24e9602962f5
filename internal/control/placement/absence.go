package placement

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// togetherWithin, times Policy.StandInAfter, is how close two silences must begin to be taken for one outage.
const togetherWithin = 4

// Absences decides how long each node that is away is waited for. Its zero value has seen none.
//
// A node that falls silent alone has probably broken, so its rows are soon copied. A node that was stopped, or
// that went together with others, will probably come back with its disk, and copying would be wasted.
type Absences struct {
	known map[quorum.NodeID]absence
}

// absence is what is remembered of a node until it has returned for good.
type absence struct {
	// accompanied is its Quiet when it was last seen not to be alone.
	accompanied time.Duration
	// alone says that it has since been so, for too long to be part of another outage. The end of its short wait is then fixed.
	alone bool
}

// Time sets Patience for those of the nodes that are waited for less than Policy.ReplaceAfter.
// For one that is not quiet yet, it is what it would be if the node stayed away.
func (a *Absences) Time(nodes []Node, p Policy) {
	counts := func(n Node) bool { return !n.Forgotten && !n.Drained }
	away := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !counts(n) || n.Live && n.Quiet < p.StandInAfter })
	braked, present, known := Braked(nodes, p), presentByZone(nodes, p), map[quorum.NodeID]absence{}
	for i, n := range nodes {
		quiet := n.Quiet >= p.StandInAfter
		if n.Evicted && n.Health == health.Failed && !ManyFailed(nodes) {
			nodes[i].Patience = shortWait(n, p)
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
			return o.ID != n.ID && (!quiet || o.Quiet >= p.StandInAfter) && (o.Quiet-n.Quiet).Abs() <= togetherWithin*p.StandInAfter
		})
		together := wentAlong || isLastOfItsZone(n, present, p)
		if quiet && !past.alone {
			// A rack's nodes come back one by one, so the last has the whole of the short wait from when it was left alone.
			if past.alone = !together && n.Quiet > (togetherWithin+1)*p.StandInAfter; together {
				past.accompanied = n.Quiet
			}
			known[n.ID] = past
		}
		if braked || together {
			continue
		}
		nodes[i].Patience = min(past.accompanied+shortWait(n, p), p.ReplaceAfter)
		if !quiet { // or a very short wait would end between two heartbeats
			nodes[i].Patience = max(nodes[i].Patience, p.StandInAfter)
		}
	}
	a.known = known
}

// shortWait returns how long a node that has probably broken is waited for.
func shortWait(_ Node, p Policy) time.Duration { return p.ReplaceLoneAfter }

// isPresent reports whether a node could take over from another.
func isPresent(n Node, p Policy) bool { return n.Serves() && n.Quiet < p.StandInAfter }

func presentByZone(nodes []Node, p Policy) map[string]int {
	present := map[string]int{}
	for _, n := range nodes {
		if isPresent(n, p) {
			present[n.Zone]++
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
