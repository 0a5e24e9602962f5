package parse_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestARejectedSeriesHasNoExemplars(t *testing.T) {
	rowLimits := anyTime
	rowLimits.Quota.LabelsPerSeries = 1
	c := parse.NewCollector(rows.NewSeriesTable(0), rowLimits)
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
}

func TestAMergedSeriesLendsNoExemplarToAnother(t *testing.T) {
	registry, err := limits.Load("", nil, nil)
	require.NoError(t, err)
	registry.Cluster = loneCounter{client: quota.NewCounter(t.Context(), sched.Real, nil, 1<<20).Direct()}
	rowLimits := anyTime
	rowLimits.Quota = registry.Quota("t", time.Now())
	c := parse.NewCollector(rows.NewSeriesTable(0), rowLimits)
	defer c.Close()
	var sent prompb.WriteRequest
	for _, pod := range []string{"a", "b"} {
		labels := []prompb.Label{{Name: rows.MetricName, Value: "m"}, {Name: "pod", Value: pod}}
		sent.Timeseries = append(sent.Timeseries,
			prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{{Timestamp: 1}}},
			prompb.TimeSeries{Labels: labels, Exemplars: []prompb.Exemplar{{Labels: labels[1:], Timestamp: 1}}})
	}
	body, err := sent.Marshal()
	require.NoError(t, err)
	require.NoError(t, c.RemoteWrite1(body))
	require.Zero(t, c.Admit(t.Context(), c.Len()))
	require.Len(t, c.Memos().Exemplars, 1)
	require.Equal(t, "a", rows.LabelValue(c.Memos().Exemplars[0].Labels, "pod"))
}

// loneCounter is a cluster of one, whose tenants' series lose their pod.
type loneCounter struct {
	limits.Cluster
	client *quota.Client
}

func (c loneCounter) Client() *quota.Client  { return c.client }
func (loneCounter) Standing() quota.Standing { return quota.Confirmed }

func (loneCounter) Settings() *quota.Settings {
	return &quota.Settings{Values: map[string]map[quota.Limit]quota.Value{quota.Defaults: {"drop_labels": `["pod"]`}}}
}
