package head

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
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

func TestTheRunsOfAShuffledSeriesDecodeItOnlyAFewTimes(t *testing.T) {
	times := rand.New(rand.NewPCG(1, 1)).Perm(stretchedRows)
	requireFewPasses(t, func(i int64) int64 { return int64(times[i]) })
}

func TestTheRunsOfManyValuesAtOneTimeDecodeThemOnlyAFewTimes(t *testing.T) {
	var st sampleStore
	var c column
	extraOf := func(value uint64) string { return []string{"", "a", "b"}[value%3] }
	for _, value := range rand.New(rand.NewPCG(1, 1)).Perm(stretchedRows) {
		st.append(&c, 7, uint64(value), extraOf(uint64(value)))
	}
	var run rows.Samples
	var after *rows.Row
	long := st.survey(&c, &run)
	for next := uint64(0); next < stretchedRows; after = new(run.Row(run.Len() - 1)) {
		long.readRun(7, &window{after, math.MaxInt64}, &run)
		for i := range run.Len() {
			if run.Row(i) != (rows.Row{Time: 7, Value: next, Extra: extraOf(next)}) {
				require.FailNow(t, "a wrong row", "%v", run.Row(i))
			}
			next++
		}
	}
	require.Less(t, long.decoded, 3*len(long.stretches), "too many passes")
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
