package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheFlightFollowsTheDiskAndNotItsSources(t *testing.T) {
	after := func(f flight, took, waited time.Duration) int64 {
		f.learn(&batch{beside: f.limit(), bytes: 1, got: 1, waited: waited}, took)
		return f.limit()
	}
	const ms, large = time.Millisecond, 64 << 20
	require.Less(t, after(flight{}, 10*ms, 5*ms), int64(4<<20), "it may have been a burst")
	var fast flight
	for range 5 {
		fast.bytes = after(fast, 10*ms, 5*ms)
	}
	require.Greater(t, fast.limit(), int64(large))
	require.EqualValues(t, leastFlightBytes, after(flight{}, 3000*ms, 2990*ms), "the disk was writing while the batch waited")
	require.EqualValues(t, large, after(flight{bytes: large}, 8000*ms, 7990*ms))
	require.EqualValues(t, large/4, after(flight{bytes: large}, 8000*ms, 0))
	require.EqualValues(t, leastFlightBytes, after(flight{}, time.Minute, 0))
}

func TestLateSourcesAtMostDoubleTheFlight(t *testing.T) {
	var q queue
	for q.inFlight(time.Minute)[TwoCopies] < q.flight.limit() && len(q.batches) < maxBatches {
		q.batches = append(q.batches, &batch{urgency: TwoCopies, state: waiting, small: leastFlightBytes / batchesInFlight})
	}
	require.Len(t, q.batches, 2*batchesInFlight)
}

func TestAFlightThatIsNotTriedIsForgotten(t *testing.T) {
	q := &queue{}
	q.flight.learn(&batch{beside: leastFlightBytes, bytes: 1, got: 1}, 10*time.Millisecond)
	q.nextBatches(time.Second, Bulk)
	require.Greater(t, q.flight.limit(), int64(leastFlightBytes))
	q.nextBatches(time.Minute, Bulk)
	require.EqualValues(t, leastFlightBytes, q.flight.limit())
}
