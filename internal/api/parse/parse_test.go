package parse_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

var anyTime = parse.Limits{Tenant: "a", MinTime: math.MinInt64, MaxTime: math.MaxInt64}

type parser func(*parse.Collector, []byte) error

var (
	version1 parser = (*parse.Collector).RemoteWrite1
	version2 parser = (*parse.Collector).RemoteWrite2
)

// collect parses a copy of body, which it then overwrites as a server would.
func collect(table *rows.SeriesTable, read parser, body []byte) ([]rowstest.Row, parse.Rejects, error) {
	c := parse.NewCollector(table, anyTime)
	defer c.Close()
	body = slices.Clone(body)
	err := read(c, body)
	clear(body)
	batch, _ := c.Batch()
	return rowstest.List(batch), c.Rejects(), err
}

func marshal(t require.TestingT, message interface{ Marshal() ([]byte, error) }) []byte {
	body, err := message.Marshal()
	require.NoError(t, err)
	return body
}

// exchange is the same rows as both versions of remote write send them.
type exchange struct {
	request1 prompb.WriteRequest
	request2 writev2.Request
	rows1    []rowstest.Row // without start timestamps
	rows2    []rowstest.Row
}

var exchanges = rapid.Custom(func(t *rapid.T) (e exchange) {
	symbols := writev2.NewSymbolTable()
	text := rapid.OneOf(rapid.StringN(0, 3, -1), rapid.StringN(120, 130, -1))
	// Prometheus's encoder leaves out a zero, and so loses the sign of -0.
	values := rowstest.Values().Filter(func(bits uint64) bool { return bits != 1<<63 })
	for range rapid.IntRange(0, 4).Draw(t, "series") {
		set := rapid.MapOfN(rapid.StringN(1, 3, -1), text, 0, 3).Draw(t, "labels")
		set[rows.MetricName] = "up"
		var series1 prompb.TimeSeries
		var series2 writev2.TimeSeries
		series1.Labels = rapid.Permutation(prompb.FromLabels(labels.FromMap(set), nil)).Draw(t, "order")
		for _, l := range series1.Labels {
			series2.LabelsRefs = append(series2.LabelsRefs, symbols.Symbolize(l.Name), symbols.Symbolize(l.Value))
		}

		extras := rapid.SliceOfN(rowstest.Extras().Filter(func(x rows.Extra) bool { return x.Value() != 1<<63 }), 0, 3).Draw(t, "rows")
		for _, histograms := range []bool{false, true} {
			for _, extra := range extras {
				if rows.IsHistogram(rows.EncodeExtra(extra)) != histograms {
					continue
				}
				at, bits := rapid.Int64().Draw(t, "time"), extra.Value()
				switch {
				case extra.Histogram != nil:
					series1.Histograms = append(series1.Histograms, prompb.FromIntHistogram(at, extra.Histogram))
					series2.Histograms = append(series2.Histograms, writev2.FromIntHistogram(extra.Start, at, extra.Histogram))
				case extra.FloatHistogram != nil:
					series1.Histograms = append(series1.Histograms, prompb.FromFloatHistogram(at, extra.FloatHistogram))
					series2.Histograms = append(series2.Histograms, writev2.FromFloatHistogram(extra.Start, at, extra.FloatHistogram))
				default:
					bits = values.Draw(t, "value")
					series1.Samples = append(series1.Samples, prompb.Sample{Timestamp: at, Value: math.Float64frombits(bits)})
					series2.Samples = append(series2.Samples, writev2.Sample{Timestamp: at, Value: math.Float64frombits(bits), StartTimestamp: extra.Start})
				}
				row := rowstest.Row{Tenant: "a", Labels: rows.EncodeLabels(labels.FromMap(set)), Time: at, Value: bits, Extra: rows.EncodeExtra(extra)}
				e.rows2 = append(e.rows2, row)
				extra.Start = 0
				row.Extra = rows.EncodeExtra(extra)
				e.rows1 = append(e.rows1, row)
			}
		}
		if rapid.Bool().Draw(t, "exemplar") {
			series1.Exemplars, series2.Exemplars = []prompb.Exemplar{{Value: 1}}, []writev2.Exemplar{{Value: 1}}
		}
		e.request1.Timeseries = append(e.request1.Timeseries, series1)
		e.request2.Timeseries = append(e.request2.Timeseries, series2)
	}
	e.request2.Symbols = symbols.Symbols()
	return e
})

func TestRemoteWriteReadsWhatPrometheusWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e, table := exchanges.Draw(t, "exchange"), rows.NewSeriesTable(0)
		for range 2 { // first the series are new, then known
			got, rejects, err := collect(table, version1, marshal(t, &e.request1))
			require.NoError(t, err)
			require.Equal(t, e.rows1, got, rejects.String())

			got, rejects, err = collect(table, version2, marshal(t, &e.request2))
			require.NoError(t, err)
			require.Equal(t, e.rows2, got, rejects.String())
		}
	})
}

func series(pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: 1}, {Timestamp: 2}}}
	for i := 0; i < len(pairs); i += 2 {
		s.Labels = append(s.Labels, prompb.Label{Name: pairs[i], Value: pairs[i+1]})
	}
	return s
}

func TestBadSeriesAreRejectedAndNotInterned(t *testing.T) {
	badCount := series("__name__", "up")
	badCount.Samples, badCount.Histograms = nil, slices.Repeat([]prompb.Histogram{prompb.FromIntHistogram(1, &histogram.Histogram{Count: 5})}, 2)
	for phrase, s := range map[string]prompb.TimeSeries{
		"{}: the series has no metric name":  series(),
		`{a="b"}: the series has no metric`:  series("__name__", "", "a", "b"),
		`label "a" appears twice`:            series("a", "1", "__name__", "up", "a", "1"),
		"a label has no name":                series("", "1", "__name__", "up"),
		`a="\xff"}: label "a" is not valid`:  series("__name__", "up", "a", "\xff"),
		`label "\xff" is not valid UTF-8`:    series("__name__", "up", "\xff", "a"),
		"observations found in buckets, but": badCount,
	} {
		table := rows.NewSeriesTable(0)
		got, rejects, err := collect(table, version1, marshal(t, &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{s}}))
		require.NoError(t, err)
		require.Empty(t, got)
		require.Equal(t, 2, rejects.Len())
		require.Contains(t, rejects.String(), phrase)
		require.EqualValues(t, 1, table.Intern("a", rowstest.Labels("first")).Ref())
	}
}

func TestBadSymbolReferencesRejectOnlyTheirSeries(t *testing.T) {
	request := writev2.Request{Symbols: []string{"", "__name__", "up"}}
	for _, refs := range [][]uint32{{1, 2, 1}, {1, 2, 3, 2}, {1, 2}} {
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: refs, Samples: []writev2.Sample{{}}})
	}
	got, rejects, err := collect(rows.NewSeriesTable(0), version2, marshal(t, &request))
	require.NoError(t, err)
	require.Equal(t, []rowstest.Row{{Tenant: "a", Labels: rowstest.Labels("up")}}, got)
	require.Equal(t, 2, rejects.Len())
	require.Contains(t, rejects.String(), "labels_refs")
}

// Protobuf lets fields come in any order, so labels that start like a known
// series may go on after the samples. The sample here is -0.
func TestLabelsMayFollowSamples(t *testing.T) {
	table := rows.NewSeriesTable(0)
	known := table.Intern("a", rowstest.Labels("up"))
	body := rows.AppendLabel([]byte(known.Labels()+"\x12\x09\x09\x00\x00\x00\x00\x00\x00\x00\x80"), "job", "late")
	got, _, err := collect(table, version1, append([]byte{0x0a, byte(len(body))}, body...))
	require.NoError(t, err)
	require.Equal(t, []rowstest.Row{{Tenant: "a", Labels: rowstest.Labels("up", "job", "late"), Value: 1 << 63}}, got)
}
