package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestALargeSeatIsCutAndSharedInARebuild(t *testing.T) {
	const nodeBytes, seatBytes = 5e12, 45e9 // a receiver's share is 37.5 GB
	f := newFleet(400)
	f.NodeBytes, f.Rested = nodeBytes, 0
	for i := range f.Shards {
		f.Shards[i].Load = steady(20e9, 1000)
	}
	large := &f.Shards[0]
	large.Bytes, large.Quantiles, large.Lagging[2] = seatBytes, spreadOver(large.Keys), true
	receiver := f.node(large.Members[2].Node)
	receiver.Refilling = true
	steps, _ := placement.Plan(f.Fleet, policy)
	require.Empty(t, steps, "nothing is being rebuilt")

	f.Rebuilding = true
	steps, _ = placement.Plan(f.Fleet, policy)
	require.Len(t, steps, 1)
	var pieces []placement.Shard
	for _, keys := range steps[0].Pieces() {
		piece := *large
		piece.Record, piece.Load = large.Clone(), large.Share(keys)
		piece.Keys = keys
		pieces = append(pieces, piece)
	}
	require.Len(t, pieces, 4)

	f.Shards = slices.Replace(f.Shards, 0, 1, pieces...)
	steps, _ = placement.Plan(f.Fleet, policy)
	takers := map[quorum.NodeID]bool{}
	for _, step := range steps {
		require.Equal(t, receiver.ID, step.Move.Leaving)
		require.Equal(t, receiver.Zone, f.node(step.Move.Joining).Zone)
		takers[step.Move.Joining] = true
	}
	require.Len(t, takers, 3)
}

func TestOnlyTheSeatsOfALostDiskCountInARebuild(t *testing.T) {
	f := newFleet(30)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	s.Members = [3]quorum.Member{{Node: "n3", Since: 2}, {Node: "n1"}, {Node: "n2"}}
	s.Load, s.Lagging[0], s.Former = steady(1e9, 0), true, []quorum.NodeID{"n0"}
	filling := map[quorum.NodeID]int64{"n3": 1e9}
	require.Equal(t, filling, f.Copying(nil))
	require.Empty(t, f.Restoring(nil), "the former holder has the rows")

	f.node("n0").Refilling = true
	require.Equal(t, filling, f.Restoring(nil), "it has lost them")
	f.node("n0").Refilling = false
	f.silence("n0", policy.ReplaceAfter)
	require.Equal(t, filling, f.Restoring(nil), "it is gone")
	s.Former = nil
	require.Equal(t, filling, f.Restoring(nil), "it is forgotten")
}
