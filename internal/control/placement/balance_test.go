package placement_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestGrowthMovesLittleAndEndsEven(t *testing.T) {
	for name, load := range map[string]func(*fleet){
		"uneven shards":  (*fleet).weigh,
		"uneven tenants": func(f *fleet) { f.measure = unevenTenants(2000, 40_000).measure },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(100)
			load(f)
			testGrowth(t, f)
		})
	}
}

func testGrowth(t *testing.T, f *fleet) {
	f.settle(t)
	var total int64
	for _, s := range f.Shards {
		total += 3 * s.Bytes
	}
	for i := 100; i < 125; i++ {
		f.Nodes = append(f.Nodes, newNode(i))
	}
	f.movedBytes = 0
	f.settle(t)
	moved := float64(f.movedBytes) / (float64(total) * 25 / 125)
	t.Logf("moved %.2f times the ideal; rate within %.2f of even", moved, f.unevenness(rateOf))
	require.Less(t, moved, 1.3)
	require.Less(t, f.unevenness(rateOf), 0.2)
}

func TestARefillingNodeIsGivenNoSeatForBalance(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	f.settle(t)
	light := newNode(30)
	light.Refilling = true
	f.Nodes = append(f.Nodes, light)
	joins := func(s placement.Step) bool { return s.Move.Joining == light.ID }
	require.False(t, slices.ContainsFunc(f.settle(t), joins))
	f.Nodes[30].Refilling = false
	require.True(t, slices.ContainsFunc(f.settle(t), joins))
}

func TestRipplesMoveNothing(t *testing.T) {
	f := newFleet(99)
	f.weigh()
	f.settle(t)
	level, random := slices.Clone(f.Shards), rand.New(rand.NewPCG(5, 6))
	for range 50 {
		for i, s := range level {
			f.Shards[i].Load = steady(s.Bytes, int64(float64(s.Steady)*(1+random.NormFloat64()/20)))
		}
		require.Empty(t, slices.DeleteFunc(f.plan(), func(s placement.Step) bool { return s.Action == placement.Split }))
	}
}

func TestRatesThatWereOnlyGlimpsedMoveNothing(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	require.NotEmpty(t, f.plan())
	f.Rested = 10 * time.Second
	require.Empty(t, f.plan())
}

func TestBacklogMovesOnlyWhatSwampsANode(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	require.False(t, f.Surging())
	for i := range f.Shards {
		f.Shards[i].Recent /= 2
	}
	require.True(t, f.Surging())
	f.Rested = 0
	require.Empty(t, f.plan())
	f.Shards[0].Recent, f.Shards[1].Recent = 1e5, 1e5
	steps := f.plan()
	require.NotEmpty(t, steps)
	for _, step := range steps {
		require.True(t, f.Shards[0].Member(step.Move.Leaving) != nil || f.Shards[1].Member(step.Move.Leaving) != nil)
	}
}

func TestASwampedShardMovesOnWhileItIsFilledOnlyIfItIsYoung(t *testing.T) {
	for bytes, moves := range map[int64]bool{1e6: true, 1e12: false} {
		f := newFleet(30)
		f.Rested = 0
		for i := range f.Shards[:8] {
			s, record := &f.Shards[i], *f.Shards[i].Record
			record.Members = f.Shards[0].Members
			former := slices.IndexFunc(f.Nodes, func(n placement.Node) bool { return record.Member(n.ID) == nil })
			record.Former = []quorum.NodeID{f.Nodes[former].ID}
			s.Record, s.Load, s.Lagging[0] = &record, steady(bytes, 1e5), true
		}
		require.Equal(t, moves, slices.ContainsFunc(f.plan(), func(step placement.Step) bool { return len(step.Shard.Former) > 0 }), "%d bytes", bytes)
	}
}

// BenchmarkPlan plans for 1,000 nodes, with nothing to do and with a zone away.
func BenchmarkPlan(b *testing.B) {
	f := newFleet(1000)
	for _, name := range []string{"calm", "zone away"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.plan()
			}
		})
		for i := 0; i < len(f.Nodes); i += 3 {
			f.silence(f.Nodes[i].ID, time.Minute)
		}
	}
}

// A seat has a day or two of the 90 that are stored. So at most 2% of all bytes move if no more than the open days do.
func TestASpikeMovesFewSeats(t *testing.T) {
	f, tenants := newFleet(99), unevenTenants(3000, 99*7500)
	f.measure = tenants.measure
	f.settle(t)
	var open int64
	for _, s := range f.Shards {
		open += 3 * s.Bytes
	}
	small := slices.DeleteFunc(slices.Clone(f.Shards), func(s placement.Shard) bool { return s.Keys.Overlaps(tenants.giant) })
	second := slices.MaxFunc(small, func(a, b placement.Shard) int { return cmp.Compare(a.Steady, b.Steady) })
	for _, spiking := range []extent.Range{tenants.giant, second.Keys} {
		f.movedBytes, f.Rested = 0, 0
		f.measure = func(keys extent.Range) placement.Load {
			load := tenants.measure(keys)
			if keys.Overlaps(spiking) {
				load.Recent, load.Steady = 20*load.Recent, 10*load.Steady
			}
			return load
		}
		f.settle(t)
		f.Rested = time.Hour
		f.settle(t)
		f.measure = tenants.measure
		f.settle(t)
		moved := float64(f.movedBytes) / float64(open) * 2 / 90
		t.Logf("%.2f%% of all bytes moved", 100*moved)
		require.Less(t, moved, 0.02)
	}
}
