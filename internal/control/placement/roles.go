package placement

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// Cast makes Both of each node whose role cannot be honoured. Copies in three zones, and on three machines, matter more than the kind of disk.
//
// A node that is only away still counts, so that an outage of the keepers does not fill the members' disks with history.
func Cast(nodes []Node) {
	var waived []int
	for _, only := range [...]quorum.Role{quorum.MemberOnly, quorum.KeeperOnly} {
		// The other job needs nodes too.
		var all, willing spreadOf
		for _, n := range nodes {
			if all.add(n); n.Role != only {
				willing.add(n)
			}
		}
		needed := func(n Node) bool {
			return !willing.zones[n.Zone] && len(willing.zones) < quorum.Replicas
		}
		var cast spreadOf
		for _, n := range nodes {
			if n.Role != only || needed(n) {
				cast.add(n)
			}
		}
		tooFew := cast.nodes < quorum.Replicas || len(cast.machines) < min(len(all.machines), quorum.Replicas)
		for i, n := range nodes {
			if n.Role == only && (tooFew || needed(n)) {
				waived = append(waived, i)
			}
		}
	}
	for _, i := range waived {
		nodes[i].Role = quorum.Both
	}
}

// Recast is Cast for the jobs of nodes that are WrittenOff. It waives only the roles of nodes that add a zone, or else a machine.
func Recast(nodes []Node) {
	var waived []int
	for _, only := range [...]quorum.Role{quorum.MemberOnly, quorum.KeeperOnly} {
		var willing spread
		for i, n := range nodes {
			if n.Serves() && !n.WrittenOff && n.Role != only {
				willing.add(&nodes[i])
			}
		}
		cast := willing
		for i, n := range nodes {
			if n.Serves() && !n.WrittenOff && n.Role == only && willing.zones.wants(n.Zone) {
				cast.add(&nodes[i])
				waived = append(waived, i)
			}
		}
		for i, n := range nodes {
			if n.Serves() && !n.WrittenOff && n.Role == only && cast.machines.wants(n.Site()) {
				waived = append(waived, i)
			}
		}
	}
	for _, i := range waived {
		nodes[i].Role = quorum.Both
	}
}

// spreadOf is where some serving nodes are.
type spreadOf struct {
	nodes    int
	zones    map[string]bool
	machines map[quorum.Site]bool
}

func (s *spreadOf) add(n Node) {
	if !n.Serves() {
		return
	}
	if s.nodes++; s.nodes == 1 {
		s.zones, s.machines = map[string]bool{}, map[quorum.Site]bool{}
	}
	s.zones[n.Zone], s.machines[n.Site()] = true, true
}

// AsMember returns the node as the placement of shards sees it. One that only keeps is being drained of seats for good.
func (n Node) AsMember() Node {
	n.Draining = n.Draining || n.Role == quorum.KeeperOnly
	return n
}

// AsKeeper is the same for shelves.
func (n Node) AsKeeper() Node {
	n.Draining = n.Draining || n.Role == quorum.MemberOnly
	return n
}

// countBut returns how many nodes have any role but one.
func (f Fleet) countBut(role quorum.Role) (count int) {
	for _, n := range f.Nodes {
		if n.Role != role {
			count++
		}
	}
	return max(count, 1)
}
