package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

func measured(bytes, rate int64, watched time.Duration) *placement.Load {
	return &placement.Load{Bytes: bytes, Steady: rate, Recent: rate, Watched: watched}
}

func TestEstimateTrustsTheMemberThatHasWatchedLongest(t *testing.T) {
	var e estimate
	settled := measured(900, 100, placement.SteadySpan)
	require.Equal(t, *settled, e.update([]*placement.Load{measured(0, 750, 2*time.Second), settled}))
	require.EqualValues(t, 100, e.update([]*placement.Load{measured(900, 5, placement.SteadySpan), measured(900, 100, time.Minute)}).Steady)
	e.update([]*placement.Load{settled})
	require.Equal(t, *settled, e.update(nil), "silence changes nothing")

	// All three seats have moved, and the first burst has yet to come.
	require.EqualValues(t, 90, e.update([]*placement.Load{measured(900, 0, 3*time.Second)}).Steady)
	require.EqualValues(t, 40, e.update([]*placement.Load{measured(900, 40, placement.RecentSpan)}).Steady)
}

func TestPieceOfASplitStartsWithItsShare(t *testing.T) {
	e := inherited(*measured(500, 100, 0))
	require.EqualValues(t, 500, e.update(nil).Bytes)
	require.EqualValues(t, 150, e.update([]*placement.Load{measured(300, 200, placement.RecentSpan/2)}).Recent)
}
