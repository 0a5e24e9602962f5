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
	// accompanied has, for each quiet node, its Quiet when it was last seen not to be alone.
	accompanied map[quorum.NodeID]time.Duration
}

// Time sets Patience for those of the nodes that are waited for less than Policy.ReplaceAfter.
func (a *Absences) Time(nodes []Node, p Policy) {
	isQuiet := func(n Node) bool { return n.Quiet >= p.StandInAfter && !n.Forgotten && !n.Drained }
	quiet := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !isQuiet(n) })
	braked, zones, accompanied := Braked(nodes, p), zonesPresent(nodes, p), map[quorum.NodeID]time.Duration{}
	for i, n := range nodes {
		if n.Evicted && n.Health == health.Failed && !ManyFailed(nodes) {
			nodes[i].Patience = p.ReplaceLoneAfter
		}
		if !isQuiet(n) || n.Stopped {
			continue
		}
		wentAlong := func(o Node) bool { return o.ID != n.ID && (o.Quiet-n.Quiet).Abs() <= togetherWithin*p.StandInAfter }
		wholeZone := len(zones) < quorum.Replicas && !slices.Contains(zones, n.Zone)
		if braked || wholeZone || slices.ContainsFunc(quiet, wentAlong) {
			accompanied[n.ID] = n.Quiet
			continue
		}
		// A rack's nodes come back one by one, so the last has the whole of the short wait from when it was left alone.
		if before := a.accompanied[n.ID]; before <= n.Quiet {
			accompanied[n.ID] = before
		}
		nodes[i].Patience = min(accompanied[n.ID]+p.ReplaceLoneAfter, p.ReplaceAfter)
	}
	a.accompanied = accompanied
}

// zonesPresent returns the zones that have a node which could take over from another.
func zonesPresent(nodes []Node, p Policy) (zones []string) {
	for _, n := range nodes {
		if n.Serves() && n.Quiet < p.StandInAfter && !slices.Contains(zones, n.Zone) {
			zones = append(zones, n.Zone)
		}
	}
	return zones
}
