package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestMarksOfTheLastingDayAreJoinedApart(t *testing.T) {
	r := &quorum.Record{Keys: extent.All}
	for _, day := range []extent.Day{100, extent.LastingDay, 102} {
		r.Mark(quorum.Loss{MinTime: day.Start(), MaxTime: day.End(), Unrestored: &quorum.Unrestored{Keys: extent.Ranges{extent.All}}})
	}
	r.Coarsen()
	require.Len(t, r.Losses, 2)
	require.Equal(t, extent.Day(102), r.Losses[0].LastDay())
	require.Equal(t, extent.Periods{quorum.Lasting}, r.Losses[1].Covers())
}

func TestExpiredDoubtsLeaveOneLossOnTheLastingDay(t *testing.T) {
	end := extent.Day(100).End()
	r := &quorum.Record{Losses: []quorum.Loss{{MaxTime: end, At: 7, Settled: true}}}
	require.False(t, r.HasExpired(100))
	r.Outlast(r.Expire(101))
	require.Len(t, r.Losses, 1)
	require.Empty(t, r.ShownLosses(101))

	r.Doubts = []quorum.Doubt{{Until: end}}
	r.Outlast(r.Expire(101))
	require.False(t, r.HasExpired(101))
	require.Len(t, r.Losses, 1)
	require.Equal(t, end, r.Losses[0].At)
	require.Equal(t, extent.Periods{quorum.Lasting}, r.Losses[0].Warns())
}
