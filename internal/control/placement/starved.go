package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A virtual machine may get only a part of its cores from its host. It answers well enough to keep its seats, and yet sets the pace
// of every tenant that has one there. So it is given a load in proportion to what it gets. journal/starved-machines.md has the figures.

const (
	// A node is starved once its cores are wanted for fullAbove of the time, and it is granted under starvedBelow of what the median node is.
	fullAbove, starvedBelow = 0.8, 0.6
	// It stays so until it has been granted more than that for starvedFor. A host's load swings within minutes, and each swing would move seats.
	starvedFor = 5 * time.Minute
	// At most one in starvedAmong nodes counts as starved, since the others take its load.
	starvedAmong = 4
)

// Famines remembers the nodes that are starved. Its zero value has found none.
type Famines map[quorum.NodeID]famine

type famine struct {
	lack  float64
	until time.Duration
}

// Weigh sets the Lack of the nodes, and returns those that it has newly found starved.
func (f *Famines) Weigh(nodes []Node, now time.Duration) (found []Node) {
	var grants []float32
	for _, n := range nodes {
		if n.Cores.Granted > 0 {
			grants = append(grants, n.Cores.Granted)
		}
	}
	slices.Sort(grants)
	before, lasting := *f, Famines{}
	var starved []*Node
	for i, n := range nodes {
		old := before[n.ID]
		if old.until <= now {
			old = famine{}
		}
		if n.Cores.Granted > 0 {
			if share := float64(n.Cores.Granted / grants[len(grants)/2]); share < starvedBelow && (n.Cores.Wanted >= fullAbove || old.lack > 0) {
				old = famine{max(old.lack, 1-share), now + starvedFor}
			}
		}
		if old.lack > 0 {
			lasting[n.ID], starved = old, append(starved, &nodes[i])
		}
	}
	slices.SortStableFunc(starved, func(a, b *Node) int { return cmp.Compare(lasting[b.ID].lack, lasting[a.ID].lack) })
	for _, n := range starved[:min(len(starved), len(nodes)/starvedAmong)] {
		if n.Lack = lasting[n.ID].lack; before[n.ID].lack == 0 {
			found = append(found, *n)
		}
	}
	*f = lasting
	return found
}

// weighLacks has the starved nodes carry the share of the mean node's load that they have no cores for.
func (p *planner) weighLacks(mean weight) {
	for _, n := range p.nodes {
		n.load = n.load.plus(mean.times(weight{bySteady: n.Lack, byRecent: n.Lack}))
	}
}
