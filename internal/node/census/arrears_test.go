package census

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestARefillLooksAtOtherKeysOnlyOnceItsOwnAreRestored(t *testing.T) {
	keys := extent.All.Split(4)
	left := ownKeysFirst(extent.Ranges{extent.All}, quorum.Table{{Keys: keys[2]}}, quorum.Shelves{{Keys: keys[0]}})
	require.False(t, left.isSettled())
	require.Equal(t, extent.RangesOf(keys[0], keys[2]), left.keys())

	left.uncounted = nil
	require.False(t, left.isSettled())
	require.Equal(t, extent.RangesOf(keys[1], keys[3]), left.keys())

	left.uncounted = nil
	require.True(t, left.isSettled())
}
