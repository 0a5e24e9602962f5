package head

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

const stretchedRows = 8 * runRows

func TestTheRunsOfALongSeriesDecodeItOnlyAFewTimes(t *testing.T) {
	const count, batch = stretchedRows, 1 << 14
	for name, timeOf := range map[string]func(i int64) int64{
		"in order":           func(i int64) int64 { return i },
		"backwards":          func(i int64) int64 { return count - 1 - i },
		"batches, backwards": func(i int64) int64 { return count - batch - i/batch*batch + i%batch },
	} {
		t.Run(name, func(t *testing.T) { requireFewPasses(t, timeOf) })
	}
}

func TestKnownTheRunsOfAShuffledSeriesDecodeItOnlyAFewTimes(t *testing.T) {
	known.Fails(t, "long-head-query-quadratic", "too many passes", func(t *testing.T) {
		times := rand.New(rand.NewPCG(1, 1)).Perm(stretchedRows)
		requireFewPasses(t, func(i int64) int64 { return int64(times[i]) })
	})
}

// requireFewPasses reads in runs a series whose rows arrived in some order.
func requireFewPasses(t *testing.T, timeOf func(i int64) int64) {
	var st sampleStore
	var c column
	for i := range int64(stretchedRows) {
		st.append(&c, timeOf(i), uint64(timeOf(i)), "")
	}
	var run rows.Samples
	long := st.survey(&c, &run)
	st.append(&c, 5, 0, "late")
	for from := int64(0); from < stretchedRows; from += runRows {
		long.readRun(from, &window{maxT: math.MaxInt64}, &run)
		require.Equal(t, runRows, run.Len())
		for i, time := range run.Times {
			if time != from+int64(i) || run.Values[i] != uint64(time) {
				require.FailNow(t, "a wrong row", "%v", run.Row(i))
			}
		}
	}
	require.Less(t, long.decoded, 3*len(long.stretches), "too many passes")
}
