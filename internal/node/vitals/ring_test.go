package vitals

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestEveryNodeIsWatchedFromOtherMachines(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var nodes []quorum.Node
		disks := map[string]int{}
		for machine := range 3 + random.IntN(5) {
			name := fmt.Sprint("h", seed, "-", machine)
			disks[name] = min(1+random.IntN(16), 12)
			for disk := range disks[name] {
				nodes = append(nodes, quorum.Node{ID: quorum.NodeID(fmt.Sprint(name, "-d", disk)), Machine: name})
			}
		}
		watchers := map[quorum.NodeID]int{}
		for _, n := range nodes {
			var r ring
			r.update(nodes, n.ID)
			require.Equal(t, len(nodes)-disks[n.Machine], r.apart)
			require.Less(t, r.due, watchedNodes+12)
			for _, watched := range r.others[:min(r.due, r.most())] {
				require.NotEqual(t, n.Machine, watched.Machine)
				watchers[watched.ID]++
			}
		}
		for _, n := range nodes {
			require.GreaterOrEqual(t, watchers[n.ID], min(watchedNodes, len(nodes)-disks[n.Machine]), n.ID)
		}
	}
}
