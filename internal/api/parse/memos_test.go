package parse_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
)

func pointWithExemplars(list string) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[{"asInt":1,"exemplars" : [%s]}]}}]}]}]}`, list)
}

// exemplarLabels requires that a request's one row is kept, and returns the labels of its exemplars.
func exemplarLabels(t *testing.T, body []byte, isJSON bool) (sets []string) {
	c := parse.NewCollector(rows.NewSeriesTable(0), anyTime)
	defer c.Close()
	require.NoError(t, c.OTLP(t.Context(), body, isJSON))
	batch, _ := c.Batch()
	require.Len(t, rowstest.List(batch), 1)
	for _, e := range c.Memos().Exemplars {
		sets = append(sets, rows.DecodeLabels(e.Labels).String())
	}
	return sets
}

func TestABadOTLPExemplarIsDroppedAlone(t *testing.T) {
	const good, want = `{"spanId":"0101010101010101"}`, `{span_id="0101010101010101"}`
	require.Equal(t, []string{want}, exemplarLabels(t, pointWithExemplars(`{"traceId":"abcd"},`+good+`,{"spanId":"q83vq83vq80="}`), true))

	request := pmetricotlp.NewExportRequest()
	require.NoError(t, request.UnmarshalJSON(pointWithExemplars(`{"spanId":"0202020202020202"},`+good)))
	body, err := request.MarshalProto()
	require.NoError(t, err)
	shortTrace := bytes.Replace(body, []byte{4<<3 | 2, 8, 2}, []byte{5<<3 | 2, 8, 2}, 1)
	require.Equal(t, []string{want}, exemplarLabels(t, shortTrace, false))
}

func TestAnOTLPExemplarKeepsTheLabelsThatFit(t *testing.T) {
	path := strings.Repeat("é", 120)
	with := func(key, value string) string {
		return fmt.Sprintf(`"filteredAttributes":[{"key":%q,"value":{"stringValue":%q}}]`, key, value)
	}
	list := fmt.Sprintf(`{%s},{%s},{%[2]s,"spanId":"0101010101010101"}`, with("trace_id", "ab"), with("path", path))
	require.Equal(t, []string{`{trace_id="ab"}`, `{path="` + path + `"}`, `{span_id="0101010101010101"}`}, exemplarLabels(t, pointWithExemplars(list), true))
}

func TestANativeHistogramsMetadataHasItsWholeName(t *testing.T) {
	rowLimits := anyTime
	rowLimits.WantsMetadata = func(string, memo.Metadata) bool { return true }
	kind := writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM}
	c := parse.NewCollector(rows.NewSeriesTable(0), rowLimits)
	defer c.Close()
	require.NoError(t, c.RemoteWrite2(marshal(t, &writev2.Request{Symbols: []string{"", "__name__", "retry_count", "classic_count"}, Timeseries: []writev2.TimeSeries{
		{LabelsRefs: []uint32{1, 2}, Metadata: kind, Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, 1, tsdbutil.GenerateTestHistogram(1))}},
		{LabelsRefs: []uint32{1, 3}, Metadata: kind, Samples: []writev2.Sample{{Value: 1, Timestamp: 1}}},
	}})))
	require.Equal(t, []memo.Metadata{{Metric: "retry_count", Type: "histogram"}, {Metric: "classic", Type: "histogram"}}, c.Memos().Metadata)
}

func TestAnOTLPExemplarKeepsAnyValue(t *testing.T) {
	c := parse.NewCollector(rows.NewSeriesTable(0), anyTime)
	defer c.Close()
	require.NoError(t, c.OTLP(t.Context(), pointWithExemplars(`{"asDouble":"NaN"},{"asDouble":"-Infinity"},{"asDouble":-0.0},{"asInt":3}`), true))
	var values []float64
	for _, e := range c.Memos().Exemplars {
		values = append(values, math.Float64frombits(e.Value))
	}
	require.Equal(t, "[NaN -Inf -0 3]", fmt.Sprint(values))
}
