package placement

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// Spared returns the nodes that need not keep a former copy for their zone's sake:
// those that are short of space, and those drained from a zone in which no node could take it over.
func Spared(nodes []Node, p Policy) map[quorum.NodeID]bool {
	roomy := map[string]bool{}
	for _, n := range nodes {
		if n.HoldsZone(p) && !n.Cramped() {
			roomy[n.Zone] = true
		}
	}
	spared := map[quorum.NodeID]bool{}
	for _, n := range nodes {
		if n.Live && (n.Cramped() || n.Draining && !roomy[n.Zone]) {
			spared[n.ID] = true
		}
	}
	return spared
}
