package health

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// At most one machine in evictOneIn is evicted, or one in a smaller cluster.
const evictOneIn = 10

// allowance is how much more may be evicted. A node counts for its share of its machine, and three nodes always stay.
type allowance struct {
	machines float64
	nodes    int
	// members is the same for the nodes that may have seats. Beyond it, nobody could stand in.
	members int
	sizes   map[quorum.Site]int
}

func (n Node) site() quorum.Site { return quorum.SiteOf(n.ID, n.Zone, n.Machine) }

func (n Node) onlyKeeps() bool { return n.Role == quorum.KeeperOnly }

func allowanceFor(nodes []Node) allowance {
	a := allowance{nodes: len(nodes) - quorum.Replicas, members: -quorum.Replicas, sizes: make(map[quorum.Site]int, len(nodes))}
	for _, n := range nodes {
		if a.sizes[n.site()]++; !n.onlyKeeps() {
			a.members++
		}
	}
	a.machines = float64(max(len(a.sizes)/evictOneIn, 1))
	return a
}

// take reports whether a node may be evicted too, and counts it if so.
func (a *allowance) take(c *nodeCase) bool {
	const rounding = 1e-9
	share := 1 / float64(a.sizes[c.site])
	if a.nodes <= 0 || a.members <= 0 && c.role == quorum.MemberOnly || share > a.machines+rounding {
		return false
	}
	if a.machines, a.nodes = a.machines-share, a.nodes-1; c.role != quorum.KeeperOnly {
		a.members--
	}
	return true
}
