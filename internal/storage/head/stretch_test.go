package head

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestTheRunsOfALongSeriesDecodeItOnlyAFewTimes(t *testing.T) {
	const count, batch = 8 * runRows, 1 << 14
	for name, timeOf := range map[string]func(i int64) int64{
		"in order":           func(i int64) int64 { return i },
		"backwards":          func(i int64) int64 { return count - 1 - i },
		"batches, backwards": func(i int64) int64 { return count - batch - i/batch*batch + i%batch },
	} {
		var st sampleStore
		var c column
		for i := range int64(count) {
			st.append(&c, timeOf(i), uint64(timeOf(i)), "")
		}
		var run rows.Samples
		long := st.survey(&c, &run)
		st.append(&c, 5, 0, "late")
		for from := int64(0); from < count; from += runRows {
			long.readRun(from, &window{maxT: math.MaxInt64}, &run)
			require.Equal(t, runRows, run.Len(), name)
			for i, time := range run.Times {
				if time != from+int64(i) || run.Values[i] != uint64(time) {
					require.FailNow(t, "a wrong row", "%s: %v", name, run.Row(i))
				}
			}
		}
		require.Less(t, long.decoded, 3*len(long.stretches), name)
	}
}
