package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// However shelves are cut, and in whatever order they are heard of, each key ends up with its newest.
func TestShelvesKeepTheNewestVersionOfEachKey(t *testing.T) {
	grid := extent.All.Split(8)
	rapid.Check(t, func(t *rapid.T) {
		var table quorum.Shelves
		newest := make([]quorum.Epoch, len(grid))
		for _, version := range rapid.Permutation([]quorum.Epoch{1, 2, 3, 4, 5, 6}).Draw(t, "versions") {
			from := rapid.IntRange(0, len(grid)-1).Draw(t, "from")
			to := rapid.IntRange(from, len(grid)-1).Draw(t, "to")
			shelf := &quorum.Shelf{Keys: extent.Range{First: grid[from].First, Last: grid[to].Last}, Version: version}
			news, wholly := false, true
			for i := from; i <= to; i++ {
				news, wholly = news || newest[i] < version, wholly && newest[i] < version
				newest[i] = max(newest[i], version)
			}
			require.Equal(t, news, table.IsNews(shelf))
			table = table.Adopt(shelf)
			require.Equal(t, wholly, table.Current(shelf))
			require.False(t, table.IsNews(shelf))
		}
		for i, keys := range grid {
			if found := table.Overlapping(keys); newest[i] == 0 {
				require.Empty(t, found)
			} else {
				require.Len(t, found, 1)
				require.Equal(t, newest[i], found[0].Version)
			}
		}
	})
}
