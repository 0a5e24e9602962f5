package head_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

func TestALongSeriesIsYieldedInShortRuns(t *testing.T) {
	const count, longestRun = 3 << 17, 1 << 17
	for name, rowAt := range map[string]func(i int, r *rand.Rand) rows.Row{
		"in order":     func(i int, _ *rand.Rand) rows.Row { return rows.Row{Time: int64(i), Value: 1} },
		"backwards":    func(i int, _ *rand.Rand) rows.Row { return rows.Row{Time: int64(-i), Value: 1} },
		"with repeats": func(_ int, r *rand.Rand) rows.Row { return rows.Row{Time: r.Int64N(count), Extra: "x"[:r.IntN(2)]} },
		"at one time":  func(_ int, r *rand.Rand) rows.Row { return rows.Row{Time: 7, Value: r.Uint64()} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, long, r := head.New(), numbered(2), rand.New(rand.NewPCG(1, 2))
			batch := new(rows.Batch)
			for i := range count {
				row := rowAt(i, r)
				batch.Add(long, row.Time, row.Value, row.Extra)
			}
			want := batch.Clone()
			want.Normalize()
			for i := range 20 {
				batch.Add(numbered(3+i), 1, 1, "")
			}
			h.Add(batch.Pack())

			var got rows.Samples
			var order []*rows.Series
			for s, run := range h.Sorted(extent.All) {
				require.LessOrEqual(t, run.Len(), longestRun)
				if order = append(order, cloned(s)); rows.Same(s, long) {
					got.AppendAll(run)
				}
			}
			require.True(t, slices.IsSortedFunc(order, rows.Compare))
			require.Len(t, slices.CompactFunc(order, rows.Same), 21)
			require.True(t, slices.Equal(want.Times, got.Times) && slices.Equal(want.Values, got.Values) && slices.Equal(want.Extras, got.Extras))
			require.Greater(t, h.LongestSeries(), int64(count*9/10))
		})
	}
}

func BenchmarkRunsOfALongSeries(b *testing.B) {
	const count = 15_000_000
	h, long, batch := head.New(), numbered(2), new(rows.Batch)
	for i := range int64(count) {
		batch.Add(long, i, 1, "")
	}
	h.Add(batch.Pack())
	h.Index()
	for b.Loop() {
		for range h.Runs(long, 0, count, new(rows.Samples)) {
		}
	}
}
