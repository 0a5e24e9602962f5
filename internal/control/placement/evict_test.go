package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestDrain(t *testing.T) {
	f := newFleet(9)
	f.node("n4").Draining = true
	f.settle(t)
	require.Zero(t, f.seats("n4"))
	for _, s := range f.Shards {
		require.Equal(t, 3, f.zones(s))
	}
	f.node("n4").Draining = false
	f.settle(t)
	require.Greater(t, f.seats("n4"), 12)
}

func TestADrainWaitsForTheOtherNodeOfItsZone(t *testing.T) {
	f := newFleet(6)
	f.node("n0").Draining = true
	f.node("n3").Live, f.node("n3").Quiet = false, time.Second
	require.Empty(t, f.plan())

	f.node("n3").Quiet = placement.Policy{}.WithDefaults().ReplaceAfter
	f.settle(t)
	require.Zero(t, f.seats("n0"), "a zone that is gone for good holds nothing up")
}

func TestADrainThatIsStuckSaysWhy(t *testing.T) {
	f := newFleet(6)
	for i := range f.Shards {
		f.Shards[i].Bytes = 1e9
	}
	f.node("n0").Draining = true
	stuck := func() map[quorum.NodeID]string {
		_, stuck := placement.Plan(f.Fleet, policy)
		return stuck
	}
	f.silence("n3", time.Second)
	require.Equal(t, map[quorum.NodeID]string{"n0": placement.NoNode}, stuck())
	f.silence("n3", 0)
	f.node("n3").FreeBytes, f.node("n3").TotalBytes = 0.5e9, 1e9
	require.Equal(t, map[quorum.NodeID]string{"n0": placement.NoRoom}, stuck())

	f.node("n3").RemoteBucket = true
	f.settle(t)
	require.Zero(t, f.seats("n0"), "a disk does not limit what is in a bucket")
}

func TestDiskWatermarks(t *testing.T) {
	f := newFleet(6)
	for i := range f.Shards {
		f.Shards[i].Bytes = 1000 + int64(i)
	}
	f.node("n0").FreeBytes, f.node("n0").TotalBytes = 4e6, 100e6
	steps := f.plan()
	require.Len(t, steps, 1, "a full node sheds one shard at a time")
	require.Equal(t, quorum.Move{Leaving: "n0", Joining: "n3"}, steps[0].Move)

	f.node("n3").FreeBytes, f.node("n3").TotalBytes = 9e6, 100e6
	require.Empty(t, f.plan(), "the zone's other node is short of space too")
}

func TestAFullDiskShedsItsLargestShardThatCanMove(t *testing.T) {
	for name, quiet := range map[string]time.Duration{"a partner has a stand-in": time.Minute, "a partner has just gone": time.Second} {
		f := newFleet(9)
		largest := &f.Shards[0]
		full := largest.Members[0].Node
		f.silence(largest.Members[1].Node, quiet)
		f.settle(t)
		for i := range f.Shards {
			f.Shards[i].Bytes = 1e6
		}
		largest.Bytes, f.node(full).FreeBytes, f.node(full).TotalBytes = 5e6, 4e6, 100e6
		steps := slices.DeleteFunc(f.plan(), func(s placement.Step) bool { return s.Move.Leaving != full })
		require.NotEmpty(t, steps, name)
		require.Equal(t, quiet == time.Minute, steps[0].Shard == largest.Record, name)
	}
}

func TestShardTooLargeForAnyDiskStillGetsAStandInAndIsDrained(t *testing.T) {
	f := newFleet(9)
	for i := range f.Nodes {
		f.Nodes[i].FreeBytes, f.Nodes[i].TotalBytes = 10e9, 40e9
	}
	for i := range f.Shards {
		f.Shards[i].Load = steady(1e9, 0)
	}
	large := &f.Shards[0]
	large.Load, f.Rested = steady(11e9, 0), 0
	large.Quantiles = spreadOver(extent.Range{Last: extent.Key{Hi: 1 << 31}})
	member := large.Members[0].Node
	actionOn := func() placement.Action {
		steps := f.plan()
		return steps[slices.IndexFunc(steps, func(s placement.Step) bool { return s.Shard == large.Record })].Action
	}
	f.node(member).Draining = true
	require.Equal(t, placement.Split, actionOn())

	f.node(member).Draining = false
	f.silence(member, time.Minute)
	require.Equal(t, placement.Begin, actionOn())
}

func TestNodeThatLacksWritesIsGivenNoMoreSeats(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	for i, s := range f.Shards {
		if seat := slices.Index(s.Voters(), "n3"); seat >= 0 {
			f.Shards[i].Load, f.Shards[i].Lagging[seat] = placement.Load{}, true
		}
	}
	f.silence("n0", time.Minute)
	for _, step := range f.plan() {
		require.NotEqual(t, quorum.NodeID("n3"), step.Move.Joining, step.Why)
	}
}

func TestALostZonesStandInsAreSpreadThoughMostSurvivorsLackWrites(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	f.settle(t)
	for i, s := range f.Shards {
		for seat, m := range s.Members {
			f.Shards[i].Lagging[seat] = m.Node != "n0" && m.Node != "n1" && f.node(m.Node).Zone != "c"
		}
	}
	for i := 2; i < len(f.Nodes); i += 3 {
		f.silence(f.Nodes[i].ID, time.Hour)
	}
	f.settle(t)
	require.InEpsilon(t, f.rateOn("n3"), f.rateOn("n0"), 0.2)
	require.Greater(t, f.seats("n3"), 30)
}

func TestForgottenMembersAreReplaced(t *testing.T) {
	f := newFleet(9)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	forget := func(seat int) {
		s.Members[seat].Forgotten, f.node(s.Members[seat].Node).Forgotten, f.node(s.Members[seat].Node).Live = true, true, false
	}
	forget(0)
	require.Equal(t, placement.Begin, f.plan()[0].Action)
	require.Empty(t, f.plan()[0].Move.For)
	forget(1)
	require.Equal(t, placement.Reseat, f.plan()[0].Action)
}

// evicting returns a fleet whose first node has just been evicted.
func evicting(state health.State) *fleet {
	f := newFleet(12)
	f.Nodes[0].Health, f.Nodes[0].Evicted = state, true
	return f
}

func TestASlowNodeLosesItsSeatsAFewAtATime(t *testing.T) {
	f := evicting(health.Slow)
	for second := range 6 {
		f.Nodes[0].EvictedFor = time.Duration(second) * time.Second
		require.LessOrEqual(t, len(f.settle(t)), 8)
	}
	require.Zero(t, f.seats("n0"))
}

func TestAFailedNodeLosesItsSeatsAtOnce(t *testing.T) {
	f := evicting(health.Failed)
	f.settle(t)
	require.Zero(t, f.seats("n0"))
}

func TestAShardWithTwoSlowMembersDoesNotWait(t *testing.T) {
	f := evicting(health.Slow)
	f.Nodes[1].Health = health.Slow
	require.NotEmpty(t, f.settle(t))
	for _, s := range f.Shards {
		require.False(t, s.Member("n0") != nil && s.Member("n1") != nil)
	}
}
