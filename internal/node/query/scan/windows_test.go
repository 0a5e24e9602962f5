package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestWindowsKeepExactlyTheRowsInThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step := rapid.Int64Range(2, 200).Draw(t, "step")
		w := SparseWindows(rapid.Int64Range(-300, 300).Draw(t, "start"), step, rapid.Int64Range(1, step/2).Draw(t, "width"))
		inside := func(at int64) bool {
			end := w.Start
			for end < at {
				end += w.Step
			}
			return end-w.Width < at
		}
		times := rapid.SliceOfN(rapid.Int64Range(-500, 500), 1, 300).Draw(t, "times")
		slices.Sort(times)
		var got, want rows.Samples
		for i, at := range times {
			if got.Append(at, uint64(i), ""); inside(at) {
				want.Append(at, uint64(i), "")
			}
		}
		w.thin(&got)
		require.True(t, slices.Equal(want.Times, got.Times) && slices.Equal(want.Values, got.Values), "%v, not %v", got, want)

		from, length, touched := times[0], rapid.Int64Range(0, step).Draw(t, "length"), false
		for at := from; at <= from+length; at++ {
			touched = touched || inside(at)
		}
		require.Equal(t, touched, w.touch(from, from+length))
	})
}
