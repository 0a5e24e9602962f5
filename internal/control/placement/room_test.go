package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

func TestAFullDiskShedsWhatWillMakeRoomWithoutWaitingForEachRelease(t *testing.T) {
	moves := func(free, neighbours int64) int {
		f := newFleet(6)
		for i := range f.Shards {
			f.Shards[i].Bytes = 2e6
		}
		f.node("n0").FreeBytes, f.node("n0").TotalBytes = free, 100e6
		f.node("n3").FreeBytes, f.node("n3").TotalBytes = neighbours, 100e6
		placement.CompareDisks(f.Nodes)
		return len(f.plan())
	}
	require.Equal(t, 5, moves(6e6, 90e6), "to 15%")
	require.Zero(t, moves(11e6, 90e6))
	require.Zero(t, moves(6e6, 25e6), "the whole zone is nearly full")
	require.Equal(t, 2, moves(4e6, 25e6), "to 7.5%")
}
