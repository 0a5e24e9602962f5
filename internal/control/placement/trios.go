package placement

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// MaxSets is how many different trios a node should share rows in, and a machine too. Four of
// 400 that are destroyed together then lose something just under 0.5% of the time.
const MaxSets = 72

// leastThirds is how many machines should, on average, be favoured beside any two. With fewer, most pairs would have none.
const leastThirds = 3

// Trios says which three machines should have rows in common. Rows are lost if such a trio is destroyed,
// and machines of many nodes would otherwise be in nearly all. Their nodes still have many partners.
//
// It picks by a hash of the machines' names. So it needs no record, and a machine that comes or goes changes few of its choices.
type Trios struct {
	// Budget is about how many it favours, or 0 if it favours all.
	Budget int
	below  uint64
}

// TriosOf returns those for the sites of some nodes.
func TriosOf(sites []quorum.Site) Trios {
	machines, zones := map[quorum.Site]bool{}, map[string]bool{}
	for _, s := range sites {
		machines[s], zones[s.Zone] = true, true
	}
	m := float64(len(machines))
	thirds, all := m, m*m*m/6
	if len(zones) == quorum.Replicas {
		thirds = m / quorum.Replicas
		all = thirds * thirds * thirds
	}
	budget := max(MaxSets*m/quorum.Replicas, all*leastThirds/thirds)
	if len(sites) == len(machines) || budget >= min(all, float64(MaxSets*len(sites)/quorum.Replicas)) {
		return Trios{}
	}
	return Trios{Budget: int(budget), below: uint64(budget / all * math.MaxUint64)}
}

// Mark is a number for a machine. The sum of three stands for their trio, in any order.
type Mark uint64

// MarkOf returns that of a node's machine.
func MarkOf(id quorum.NodeID, s quorum.Site) Mark {
	if s.Machine == "" {
		return Mark(xxh3.HashString(string(id)))
	}
	return Mark(xxh3.HashString(s.Zone + "/" + s.Machine))
}

// Favours reports whether three machines, given the sum of their marks, should have rows in common.
func (t Trios) Favours(sum Mark) bool {
	return t.Budget == 0 || xxh3.HashSeed(nil, uint64(sum)) < t.below
}
