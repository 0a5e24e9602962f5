package shelving_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// backfill has the live nodes report a state in which the members have a share of all rows, no
// keeper has fetched any, and no former keeper has left.
func (f *fleet) backfill(share float64) {
	holdings := map[quorum.NodeID][]shelving.Holding{}
	for _, s := range f.Shelves {
		spots := map[quorum.NodeID][]shelving.Spot{}
		for _, id := range s.Owners() {
			spots[id] = nil
		}
		for _, r := range f.Shards.Overlapping(s.Keys) {
			keys, _ := r.Keys.Intersect(s.Keys)
			from, to := f.span(keys)
			for _, m := range r.Members {
				spots[m.Node] = append(spots[m.Node], f.spots[from:to]...)
			}
		}
		for id, own := range spots {
			h := shelving.Holding{Keys: s.Keys, Lagging: s.Keeps(id)}
			for _, at := range own {
				h.Closed += int64(share * float64(at.Bytes))
			}
			if f.limit > 0 && h.Closed > f.limit {
				h.Cuts = shelving.CutsFor(own, int64(float64(f.limit)/share))
			}
			holdings[id] = append(holdings[id], h)
		}
	}
	for i := range f.Nodes {
		if n := &f.Nodes[i]; n.Live {
			n.Report, n.FreeBytes = &shelving.Report{Holdings: holdings[n.ID]}, n.TotalBytes
		}
	}
}

// The largest tenant's shard has split and spread, while its shelf is still the one that it began with.
func TestABackfillIsSpreadWhileItsKeepersLag(t *testing.T) {
	const nodes, plans = 150, 14
	f := newFleet(t, nodes, terabyte)
	f.Shelves, f.Steady = shelvesOf(f.formed()), 0
	first := slices.MaxFunc(f.Shelves, func(a, b *quorum.Shelf) int { return int(f.bytes(a.Keys) - f.bytes(b.Keys)) })
	f.silence(time.Minute, first.Keepers[0])
	for i := range plans {
		f.backfill(float64(i+1) / plans)
		require.Empty(t, f.plan().Mending, "the members have three copies")
	}
	fullest := float64(slices.Max(slices.Collect(maps.Values(f.loads())))) / terabyte
	t.Logf("the fullest node is to keep %.2f times the mean", fullest)
	require.Less(t, fullest, 1.75)
	f.requireZones(3)
}
