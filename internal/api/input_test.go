package api_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

// sending is a request that writes row(now, "up", "team", "sent").
type sending struct {
	path    string
	body    []byte
	headers []string
}

func everyProtocol(t *testing.T) map[string]sending {
	line := []byte(`{"metric":{"__name__":"up","team":"sent"},"values":[1],"timestamps":[1800000000000]}`)
	otlp := []byte(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"up","gauge":{"dataPoints":[{"asInt":1,
		"timeUnixNano":"1800000000000000000","attributes":[{"key":"team","value":{"stringValue":"sent"}}]}]}}]}]}]}`)
	version2 := compressed(t, &writev2.Request{
		Symbols: []string{"", "__name__", "up", "team", "sent"},
		Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Value: 1, Timestamp: now}}},
		},
	})
	zstdWriter, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	return map[string]sending{
		"remote write 1.0": {"/api/v1/write", v1(t, one(now, "up", "team", "sent")), nil},
		"remote write 2.0": {"/api/v1/write", version2, []string{"Content-Type", v2Type}},
		"OTLP":             {"/otlp/v1/metrics", otlp, []string{"Content-Type", "application/json"}},
		"import":           {"/api/v1/import", line, nil},
		"gzip import":      {"/api/v1/import", gzipped(t, line), []string{"Content-Encoding", "gzip"}},
		"zstd import":      {"/api/v1/import", zstdWriter.EncodeAll(line, nil), []string{"Content-Encoding", "zstd"}},
	}
}

func TestExtraLabelsAreSetOnEverySeries(t *testing.T) {
	for name, s := range everyProtocol(t) {
		t.Run(name, func(t *testing.T) {
			f := newFront(api.Config{})
			for range 3 { // a series that is known takes a shorter path
				require.Less(t, f.post(s.path, s.body, s.headers...).Code, 300)
			}
			for params, want := range map[string]rowstest.Row{
				"extra_label=customer=a&extra_label=a=b%3Dc": row(now, "up", "a", "b=c", "customer", "a", "team", "sent"),
				"extra_label=team=x&extra_label=team=x":      row(now, "up", "team", "x"),
				"extra_label=team=":                          row(now, "up"),
			} {
				f.saved = nil
				require.Less(t, f.post(s.path+"?"+params, s.body, s.headers...).Code, 300)
				require.Equal(t, []rowstest.Row{want}, f.saved, params)
			}
			f.saved = nil
			for params, phrase := range map[string]string{
				"extra_label=team":                      "NAME=VALUE",
				"extra_label==a":                        "NAME=VALUE",
				"extra_label=a=1&extra_label=a=2":       "two values",
				"extra_label=a=1;extra_label=b=2":       "semicolon",
				strings.Repeat("extra_label=a=1&", 330): "limit of 32",
			} {
				requireReply(t, f.post(s.path+"?"+params, s.body, s.headers...), http.StatusBadRequest, phrase)
			}
			require.Empty(t, f.saved)
		})
	}
}

func TestAnExtraLabelDoesNotLetOversizedLabelsThroughCutShort(t *testing.T) {
	f := newFront(api.Config{})
	body := v1(t, one(now, "up", "a", strings.Repeat("x", parse.MaxLabelsBytes), "b", "lost"))
	requireReply(t, f.post("/api/v1/write?extra_label=a=1", body), http.StatusBadRequest, "label_limit: 1")
}

func TestABodyThatEndsEarlyCanBeSentAgain(t *testing.T) {
	for name, s := range everyProtocol(t) {
		t.Run(name, func(t *testing.T) {
			f := newFront(api.Config{})
			for size := range len(s.body) {
				cut := io.MultiReader(bytes.NewReader(s.body[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
				w := f.do(http.MethodPost, s.path, cut, s.headers...)
				requireReply(t, w, http.StatusServiceUnavailable, "the body ended early")
				require.NotEmpty(t, w.Header().Get("Retry-After"))
			}
		})
	}
}

func TestOldRowsAreNotActive(t *testing.T) {
	f := limitedFront(t, "default: {active_series: 2}")
	monthAgo := now - (30 * 24 * time.Hour).Milliseconds()
	requireReply(t, f.write(v1(t, one(monthAgo, "a"), one(monthAgo, "b"), one(monthAgo, "c"))), http.StatusNoContent)

	// One recent row makes its series active, wherever it stands among old ones.
	mixed := one(now-time.Minute.Milliseconds(), "d")
	mixed.Samples = append(mixed.Samples, prompb.Sample{Timestamp: monthAgo})
	requireReply(t, f.write(v1(t, mixed, one(now, "e"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now, "a"), one(monthAgo, "f"))), http.StatusBadRequest,
		"saved 1 rows", "active_series: 1")
}

func TestHistogramsFinerThanSchema8AreReduced(t *testing.T) {
	fine := &histogram.Histogram{
		Schema: 10, Count: 6, PositiveSpans: []histogram.Span{{Offset: 3, Length: 3}}, PositiveBuckets: []int64{1, 1, 1},
	}
	want := &histogram.Histogram{
		Schema: 8, Count: 6, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []int64{3, 0},
	}
	unknown, short := fine.Copy(), fine.Copy()
	unknown.Schema, short.PositiveBuckets = 53, short.PositiveBuckets[:1]
	series := one(now, "up")
	series.Samples, series.Histograms = nil, []prompb.Histogram{
		prompb.FromIntHistogram(now, fine), prompb.FromFloatHistogram(now, fine.ToFloat(nil)),
		prompb.FromIntHistogram(now, unknown), prompb.FromIntHistogram(now, short),
	}
	f := newFront(api.Config{})
	requireReply(t, f.write(v1(t, series)), http.StatusBadRequest, "saved 2 rows", "bad_histogram: 2")
	require.Equal(t, rows.EncodeExtra(rows.Extra{Histogram: want}), f.saved[0].Extra)
	require.Equal(t, rows.EncodeExtra(rows.Extra{FloatHistogram: want.ToFloat(nil)}), f.saved[1].Extra)
}
