package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const meanRate = 7500

// newcomer is a fleet that is evenly loaded, and one more tenant of which each node can save only so much.
type newcomer struct {
	*fleet
	tenant extent.Range
	// offered and room are in units of the mean node's rate.
	offered, room float64
	// saved is the share of its rows that the last plan saw.
	saved float64
}

func withNewcomer(nodes int, offered, room float64) *newcomer {
	f := &newcomer{fleet: newFleet(nodes), offered: offered, room: room}
	first := placement.TenantStart(f.Shards[7].Keys.Split(2)[1].First)
	f.tenant, f.Rested = extent.Range{First: first, Last: extent.Key{Hi: first.Hi + 1<<32}.Prev()}, 0
	f.measure = func(keys extent.Range) placement.Load {
		if keys.First == (extent.Key{}) { // once for each plan
			f.swamp()
		}
		load := steady(0, int64(keys.Fraction()*float64(nodes)*meanRate/quorum.Replicas))
		if own, ok := keys.Intersect(f.tenant); ok {
			load.Recent += int64(f.offeredTo(keys) * f.saved * meanRate)
			load.Quantiles = spreadOver(own)
		}
		return load
	}
	return f
}

func (f *newcomer) offeredTo(keys extent.Range) float64 {
	if own, ok := keys.Intersect(f.tenant); ok {
		return f.offered * own.Fraction() / f.tenant.Fraction()
	}
	return 0
}

// swamp marks the nodes that are offered too much. A request needs all its shards, so the worst of them sets the tenant's rate.
func (f *newcomer) swamp() {
	offered := map[quorum.NodeID]float64{}
	for _, s := range f.Shards {
		for _, m := range s.Members {
			offered[m.Node] += f.offeredTo(s.Keys)
		}
	}
	f.saved = 1
	for i, n := range f.Nodes {
		if f.Nodes[i].SwampedBy = nil; offered[n.ID] > f.room {
			f.Nodes[i].SwampedBy, f.saved = &f.tenant, min(f.saved, f.room/offered[n.ID])
		}
	}
}

func TestATenantThatChokesItsShardIsSpreadAndNoOtherMoves(t *testing.T) {
	for nodes, offered := range map[int]float64{24: 3, 99: 11, 408: 45} {
		f := withNewcomer(nodes, offered, 1)
		steps := f.settle(t)
		require.InDelta(t, 1, f.saved, 0, "%d nodes", nodes)
		var moves, pieces int
		for _, step := range steps {
			if require.True(t, step.Shard.Keys.Overlaps(f.tenant)); step.Action == placement.Begin {
				require.True(t, f.tenant.Covers(step.Shard.Keys), "another tenant was moved")
				moves++
			}
		}
		for _, s := range f.Shards {
			if s.Keys.Overlaps(f.tenant) {
				pieces++
			}
		}
		t.Logf("%d nodes: %d pieces, %d moves", nodes, pieces, moves)
		require.LessOrEqual(t, pieces, nodes/3)
		require.LessOrEqual(t, moves, 3*pieces)
	}
}

func TestAShardIsNotCutForOneWeakNodeOrInAFleetThatIsShortAsAWhole(t *testing.T) {
	for swamped, cut := range map[int]bool{1: false, 2: true, 20: false} {
		f := withNewcomer(30, 0.3, 1)
		for i, s := range f.Shards {
			f.Shards[i].Load = f.measure(s.Keys)
		}
		members := f.Shards[7].Voters()
		for _, n := range f.Nodes {
			if !slices.Contains(members, n.ID) {
				members = append(members, n.ID)
			}
		}
		for _, id := range members[:swamped] {
			f.node(id).SwampedBy = &f.tenant
		}
		isChokeCut := func(s placement.Step) bool { return len(s.At) > 2 }
		require.Equal(t, cut, slices.ContainsFunc(f.plan(), isChokeCut), "%d nodes", swamped)
	}
}

func TestOtherSeatsStayWhileAHotShardWaitsToBeCut(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	f.Rested, f.Shards[0].Recent, f.Shards[0].Watched = 0, 1e5, policy.Settle/2
	require.Empty(t, f.plan())
}

func TestACongestedFleetSpreadsOnlyATenantThatSwampsAFewNodes(t *testing.T) {
	for room, spreads := range map[float64]bool{1: true, 100: false} {
		f := withNewcomer(24, 3, room)
		f.Congested = true
		require.Equal(t, spreads, len(f.settle(t)) > 0, "with room for %v", room)
	}
}

func TestANodeThatALargeTenantSwampsMovesNoSeatOfAnotherNode(t *testing.T) {
	for _, nodes := range []int{24, 102} {
		f := withNewcomer(nodes, float64(nodes)/6, 100)
		f.settle(t)
		measure, moves := f.measure, 0
		for _, weak := range slices.Clone(f.Nodes[:12]) {
			f.measure = func(keys extent.Range) placement.Load {
				defer func() { f.node(weak.ID).SwampedBy = &f.tenant }()
				return measure(keys)
			}
			for _, step := range f.settle(t) {
				require.Equal(t, weak.ID, step.Move.Leaving, "%d nodes", nodes)
				moves++
			}
		}
		t.Logf("%d nodes, %d shards: %d moves", nodes, len(f.Shards), moves)
	}
}
