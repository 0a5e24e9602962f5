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
