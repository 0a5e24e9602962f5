package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// visitedBy gives the fleet an even load, and one tenant with a third of all rows.
func (f *fleet) visitedBy(tenant uint64) {
	const nodeRate = 30_000
	large := extent.Range{First: extent.Key{Hi: tenant << 32}, Last: extent.Key{Hi: (tenant + 1) << 32}.Prev()}
	share := func(of, in extent.Range) float64 {
		return (float64(of.Last.Hi-of.First.Hi) + 1) / (float64(in.Last.Hi-in.First.Hi) + 1)
	}
	total := float64(len(f.Nodes)) * nodeRate / 3
	f.measure = func(keys extent.Range) placement.Load {
		rate, busiest := total*2/3*share(keys, extent.All), keys
		if own, ok := keys.Intersect(large); ok {
			rate, busiest = rate+total/3*share(own, large), own
		}
		load := steady(int64(rate*1e5), int64(rate))
		load.Quantiles = spreadOver(busiest)
		return load
	}
}

func TestShardsDoNotMultiplyAsLargeTenantsComeAndGo(t *testing.T) {
	const nodes, visitors = 12, 40
	f := newFleet(nodes)
	var joins, movesToJoin int
	for i := range uint64(visitors) {
		f.visitedBy((i + 1) * 0x9e3779b9 % (1 << 32))
		steps := f.settle(t)
		require.True(t, slices.ContainsFunc(steps, func(s placement.Step) bool { return s.Action == placement.Split }), "visitor %d is cut", i)
		require.LessOrEqual(t, len(f.Shards), policy.JoinAbove*nodes)
		require.Less(t, f.unevenness(rateOf), 0.2)
		for _, step := range steps {
			if step.Action == placement.Join {
				joins++
			} else if step.Why == "the shards are light" {
				movesToJoin++
			}
		}
	}
	for _, s := range f.Shards {
		require.Equal(t, 3, f.zones(s))
	}
	t.Logf("%d joins took %d moves", joins, movesToJoin)
	require.Greater(t, joins, 10*nodes)
	require.Less(t, movesToJoin, 3*joins)
}

func TestATenantThatBeganAloneIsJoinedAgainOnceTheOthersHaveCome(t *testing.T) {
	for _, nodes := range []int{102, 201, 399} {
		f, tenants := newFleet(nodes), unevenTenants(30*nodes, 125_000*int64(nodes))
		pieces := func() (n int) {
			for _, s := range f.Shards {
				if s.Keys.Overlaps(tenants.giant) {
					n++
				}
			}
			return n
		}
		alone := &population{rowsPerSecond: tenants.rowsPerSecond / 3}
		alone.keys = slices.DeleteFunc(slices.Clone(tenants.keys), func(k extent.Key) bool { return !tenants.giant.Contains(k) })
		f.measure = alone.measure
		for range 10 { // the others come before it has settled
			f.step(t)
		}
		before := pieces()

		f.measure = tenants.measure
		steps := f.settle(t)
		t.Logf("%d nodes: from %d pieces to %d in %d steps", nodes, before, pieces(), len(steps))
		require.Less(t, pieces(), before*3/4)
		require.Less(t, f.unevenness(rateOf), 0.2)
	}
}
