package placement

import "github.com/corvane-telemetry/stemma/internal/control/health"

// mass is more trouble at once than chance explains: at least so many nodes, and over one in share.
// Such trouble has a common cause and usually passes, so copying on its account would only do harm.
type mass struct{ least, share int }

var (
	massSilence = mass{least: 2, share: 10}
	// Rebuilding hurts the next overloaded disk, so this share is below the tenth that may be evicted.
	massFailure = mass{least: 3, share: 20}
)

func (m mass) reachedBy(some, all int) bool { return some >= m.least && some*m.share > all }

func (m mass) among(nodes []Node, troubled func(Node) bool) bool {
	var some, all int
	for _, n := range nodes {
		if n.Forgotten || n.Drained {
			continue
		}
		if all++; troubled(n) {
			some++
		}
	}
	return m.reachedBy(some, all)
}

// Braked reports whether so many nodes are quiet that bulk copying should wait.
func Braked(nodes []Node, p Policy) bool {
	return massSilence.among(nodes, func(n Node) bool { return n.Quiet >= p.StandInAfter })
}

// ManyFailed reports whether so many disks have failed that they are most likely overloaded, and their rows still readable.
func ManyFailed(nodes []Node) bool {
	return massFailure.among(nodes, func(n Node) bool { return n.Serves() && n.Health == health.Failed })
}
