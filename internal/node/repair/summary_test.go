package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// An asker that lays the differing days over its own has exactly what the peer has, and is sent no day that it matches.
func TestASurveySendsOnlyTheDaysThatDiffer(t *testing.T) {
	draw := func(t *rapid.T) *summary {
		s := new(summary)
		for day := extent.Day(-2); day < 4; day++ {
			if known := rapid.IntRange(-1, 2).Draw(t, "writes"); known >= 0 {
				cell := store.Cell{Day: day}
				if known > 0 {
					cell.Known.Extent = writes(1, uint32(known))
				}
				s.cells, s.digests = append(s.cells, cell), append(s.digests, digestOf(cell))
			}
		}
		return s
	}
	rapid.Check(t, func(t *rapid.T) {
		asker, peer := draw(t), draw(t)
		differing, ok := peer.differing(asker.encodeDigests())
		require.True(t, ok)
		for _, c := range differing {
			require.False(t, c.Known.Extent.Equal(store.CellOn(asker.cells, c.Day).Known.Extent))
		}
		heard := overlay(asker.cells, differing)
		for day := extent.Day(-2); day < 4; day++ {
			require.True(t, store.CellOn(heard, day).Known.Extent.Equal(store.CellOn(peer.cells, day).Known.Extent))
		}
	})
}
