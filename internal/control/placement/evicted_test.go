package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
)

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
