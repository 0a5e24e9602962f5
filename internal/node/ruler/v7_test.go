package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

func TestAnEvaluatorOwesOnlyIfItHasFinishedPastAnUnsettledSlot(t *testing.T) {
	require.True(t, owes(lease.Progress{Settled: 8000, Finished: 10_000}))
	require.False(t, owes(lease.Progress{Settled: 10_000, Finished: 10_000}))
	require.False(t, owes(lease.Progress{Settled: 12_000, Finished: 10_000}))
	require.False(t, owes(lease.Progress{}), "nobody remembers")
}

func TestAWaitBeginsAgainAfterAnEvaluatorThatOwesSlots(t *testing.T) {
	wait := lease.Wait{Began: 5000, From: 20_000, For: 30_000}
	owing := lease.Progress{Settled: 6000, Finished: 60_000, Wait: wait}
	require.Equal(t, lease.Wait{Began: 5000, Ended: 20_000, From: 70_000, For: 30_000}, waitAfterTakeover(owing, 70_000))
	require.Equal(t, wait, waitAfterTakeover(owing, wait.From+maxReplay.Milliseconds()), "the outage is too long ago")
	require.Equal(t, wait, waitAfterTakeover(lease.Progress{Settled: 62_000, Finished: 60_000, Wait: wait}, 70_000), "it owes nothing")
}

func TestAWaitWithNoStatedEndHasNotEnded(t *testing.T) {
	require.EqualValues(t, 70_000, waitEndOf(GroupState{}, 70_000))
	for _, end := range []int64{50_000, 90_000} {
		require.Equal(t, end, waitEndOf(GroupState{WaitEnd: end}, 70_000))
	}
}
