package pairs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownTwinsThatStandStillApartHaveNoIncrease(t *testing.T) {
	known.Fails(t, "pair-quiet-counter-leaps", `their difference is counted`, func(t *testing.T) {
		increase, _ := counted(floats(join(t, seconds(0, 1e6, 10, 1e6), seconds(45, 1.03e6, 55, 1.03e6)), "increase", 59_000))
		require.Zero(t, increase, "their difference is counted")
	})
}

// Every row is within half a second of a multiple of 15 s.
func TestKnownALeaderThatJittersHasNoGap(t *testing.T) {
	known.Fails(t, "pair-jitter-looks-like-a-gap", `the second twin is taken`, func(t *testing.T) {
		pair := join(t, seconds(0, 1, 15.5, 1, 29.5, 1, 45, 1), seconds(0.5, 2, 15.5, 2, 30.5, 2, 45, 2))
		require.Equal(t, []int64{15_500, 29_500}, pair.Rows(0, 30_000).Times, "the second twin is taken")
	})
}

// The twins scrape half an interval apart, and jitter moves the second one's rows 2 ms into each of the leader's two gaps.
func TestKnownAGapGetsNoMoreRowsThanItLacks(t *testing.T) {
	known.Fails(t, "pair-gap-filled-twice", `the pair has 22 rows`, func(t *testing.T) {
		const each = 20
		leader, spare := seconds(), seconds()
		jitter := map[int64]int64{4: 2, 5: -2, 11: 2, 12: -2}
		for i := range int64(each) {
			if i != 5 && i != 12 {
				leader.Append(i*interval, 1, "")
			}
			spare.Append(i*interval+interval/2+jitter[i], 2, "")
		}
		count := join(t, leader, spare).Rows(-3000, each*interval-3000).Len()
		require.InDelta(t, each, count, 1, "the pair has %d rows", count)
	})
}
