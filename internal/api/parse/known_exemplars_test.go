package parse_test

import (
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownARejectedSeriesHasNoExemplars(t *testing.T) {
	known.Fails(t, "refused-series-keeps-its-exemplars", "its exemplar was kept", func(t *testing.T) {
		limits := anyTime
		limits.Quota.LabelsPerSeries = 1
		c := parse.NewCollector(rows.NewSeriesTable(0), limits)
		defer c.Close()
		body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels:    []prompb.Label{{Name: rows.MetricName, Value: "m"}, {Name: "pod", Value: "a"}},
			Samples:   []prompb.Sample{{Value: 1, Timestamp: 1}},
			Exemplars: []prompb.Exemplar{{Value: 1, Timestamp: 1}},
		}}}).Marshal()
		require.NoError(t, err)
		require.NoError(t, c.RemoteWrite1(body))
		require.Zero(t, c.Len())
		require.Empty(t, c.Memos().Exemplars, "its exemplar was kept")
	})
}
