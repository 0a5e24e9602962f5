package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// A staying member that beats but commits nothing holds up the shard's writes for as long as the move lasts.
func TestKnownAStalledMoveEndsInTimeBesideASwampedMember(t *testing.T) {
	known.Fails(t, "swamped-move-waits-longer", "the move goes on", func(t *testing.T) {
		f := newFleet(30)
		f.Shards = f.Shards[:1]
		s := &f.Shards[0]
		s.Members, s.Move = [3]quorum.Member{{Node: "n0"}, {Node: "n1"}, {Node: "n2"}}, &quorum.Move{Leaving: "n0", Joining: "n3"}
		s.Age = policy.MoveTimeout
		require.NotEmpty(t, f.plan(), "without the load it is abandoned")
		s.Load = steady(1e6, 1e5)
		require.NotEmpty(t, f.plan(), "the move goes on")
	})
}
