package parse_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

// Known and new series are mixed, and some labels end in the bytes of a sample.
func TestReadingASeriesFromTheBackChangesNothing(t *testing.T) {
	const today = 1_800_000_000_000
	decoy := string(marshal(t, &prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: today}}}))
	samples := rapid.Custom(func(t *rapid.T) prompb.Sample {
		return prompb.Sample{
			Timestamp: rapid.OneOf(rapid.Int64Range(1<<35-2, 1<<42+2), rapid.Just[int64](today)).Draw(t, "time"),
			Value:     rapid.SampledFrom([]float64{0, 1, math.Pi}).Draw(t, "value"),
		}
	})
	names := rapid.OneOf(rapid.StringMatching("[a-c]{1,2}"), rapid.StringMatching("x{100,130}"))
	rapid.Check(t, func(t *rapid.T) {
		table := rows.NewSeriesTable(0)
		for range 3 {
			var request prompb.WriteRequest
			var want []rowstest.Row
			for range rapid.IntRange(0, 2*rows.ChunkSeries).Draw(t, "series") {
				name := names.Draw(t, "name")
				s := series("__name__", name)
				if s.Samples = rapid.SliceOfN(samples, 0, 2).Draw(t, "samples"); len(s.Samples) == 0 {
					s.Labels[0].Value += decoy
				}
				for _, sample := range s.Samples {
					want = append(want, rowstest.Row{Tenant: "a", Labels: rowstest.Labels(name), Time: sample.Timestamp, Value: math.Float64bits(sample.Value)})
				}
				request.Timeseries = append(request.Timeseries, s)
			}
			got, rejects, err := collect(table, version1, marshal(t, &request))
			require.NoError(t, err)
			require.Zero(t, rejects.Len())
			require.Equal(t, want, got)
		}
	})
}
