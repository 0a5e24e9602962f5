package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAWitnessKeepsTheLastCountOfEachRecentStartThroughARestart(t *testing.T) {
	l := decodeLodgedCounts(nil)
	var want []wire.LodgedCount
	for start := range uint64(wire.KeptStarts + 1) {
		for _, commits := range []uint64{1, 3, 2} {
			_, err := l.take(t.Context(), &wire.LodgedCount{Node: "n", Start: start, Commits: commits})
			require.NoError(t, err)
		}
		want = append(want, wire.LodgedCount{Node: "n", Start: start, Commits: 3})
	}
	stored, err := l.encode()
	require.NoError(t, err)
	got, err := decodeLodgedCounts(stored).give(t.Context(), new(quorum.NodeID("n")))
	require.NoError(t, err)
	require.Equal(t, want[1:], append(got.Earlier, got.LodgedCount))
}
