package parse_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/api/vmnative"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

// checkParser requires that whatever a parser lets through is canonical, and
// that knowing the series, which takes the fast path, changes nothing.
func checkParser(t *testing.T, read parser, body []byte) ([]rowstest.Row, bool) {
	table := rows.NewSeriesTable(0)
	got, rejects, err := collect(table, read, body)
	again, rejectsAgain, errAgain := collect(table, read, body)
	require.Equal(t, err == nil, errAgain == nil)
	if err != nil {
		return nil, false
	}
	require.Equal(t, got, again)
	require.Equal(t, rejects.Len(), rejectsAgain.Len())
	for _, row := range got {
		set := rows.DecodeLabels(row.Labels)
		require.Equal(t, row.Labels, rows.EncodeLabels(labels.FromMap(set.Map())))
		require.NotEmpty(t, set.Get(rows.MetricName))
		_, err := rows.DecodeExtra(row.Extra)
		require.NoError(t, err)
	}
	return got, rejects.Len() == 0
}

// Where Prometheus's generated decoder also takes the body, both find the same
// float samples.
func FuzzRemoteWrite1(f *testing.F) {
	for seed := range 16 {
		e := exchanges.Example(seed)
		f.Add(marshal(f, &e.request1))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		got, whole := checkParser(t, version1, body)
		var request prompb.WriteRequest
		if !whole || request.Unmarshal(body) != nil {
			return
		}
		got = slices.DeleteFunc(got, func(row rowstest.Row) bool { return rows.IsHistogram(row.Extra) })
		var builder labels.ScratchBuilder
		for _, s := range request.Timeseries {
			for _, sample := range s.Samples {
				require.NotEmpty(t, got)
				require.Equal(t, rows.EncodeLabels(s.ToLabels(&builder, nil)), got[0].Labels)
				require.Equal(t, sample.Timestamp, got[0].Time)
				require.Equal(t, math.Float64bits(sample.Value), got[0].Value)
				got = got[1:]
			}
		}
		require.Empty(t, got)
	})
}

func FuzzRemoteWrite2(f *testing.F) {
	for seed := range 16 {
		e := exchanges.Example(seed)
		f.Add(marshal(f, &e.request2))
	}
	f.Fuzz(func(t *testing.T, body []byte) { checkParser(t, version2, body) })
}

func FuzzLine(f *testing.F) {
	f.Add([]byte(`{"metric":{"__name__":"up","a":"\u00e9"},"values":[1.5,null,"Infinity",null],"timestamps":[1,2,3,4],` +
		`"nan_bits":{"1":"0x7ff0000000000002"},"start_timestamps":{"0":1},` +
		`"histograms":{"3":{"schema":1,"sum":2,"positive_spans":[{"offset":1,"length":1}],"integer":{"count":2,"positive":[2]}}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		checkParser(t, func(c *parse.Collector, text []byte) error { return c.Line(1, text) }, text)
	})
}

func FuzzOTLP(f *testing.F) {
	const point = `"timeUnixNano":"2000000","attributes":[{"key":"a.b","value":{"stringValue":"c"}}]`
	seed := []byte(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s"}},{"key":"k","value":{"intValue":"1"}}]},
		"scopeMetrics":[{"metrics":[
		{"name":"g","unit":"By/s","gauge":{"dataPoints":[{` + point + `,"asDouble":1.5}]}},
		{"name":"q","summary":{"dataPoints":[{` + point + `,"count":"1","quantileValues":[{"quantile":0.5,"value":1}]}]}},
		{"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{` + point + `,"count":"3","bucketCounts":["1","2"],"explicitBounds":[1]}]}},
		{"name":"e","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[{` + point + `,"count":"3","scale":10,"positive":{"offset":-3,"bucketCounts":["1","0","2"]}}]}}
		]}]}]}`)
	request := pmetricotlp.NewExportRequest()
	require.NoError(f, request.UnmarshalJSON(seed))
	protobuf, err := request.MarshalProto()
	require.NoError(f, err)
	f.Add(seed, true)
	f.Add(protobuf, false)
	f.Fuzz(func(t *testing.T, body []byte, isJSON bool) {
		checkParser(t, func(c *parse.Collector, body []byte) error {
			c.SetLimits(parse.Limits{Tenant: "a", MaxTime: 3_600_000})
			return c.OTLP(context.Background(), body, isJSON)
		}, body)
	})
}

func FuzzNative(f *testing.F) {
	for _, version := range []string{"1.79", "1.151"} {
		body, err := os.ReadFile("../vmnative/testdata/" + version + ".bin")
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checkParser(t, func(c *parse.Collector, body []byte) error {
			stream, exported := bytes.NewReader(body), new(vmnative.Stream)
			err := exported.Begin(stream)
			records := bufio.NewScanner(stream)
			for records.Split(vmnative.SplitRecords); err == nil && c.Len() < 1000 && records.Scan(); {
				err = c.NativeRecord(exported, records.Bytes())
			}
			return errors.Join(err, records.Err())
		}, body)
	})
}
