package api_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func gzipped(t testing.TB, raw []byte) []byte {
	var buf bytes.Buffer
	w := gzip.NewWriter(&buf)
	_, err := w.Write(raw)
	require.NoError(t, errors.Join(err, w.Close()))
	return buf.Bytes()
}

// otlpRequest has one good counter, a point from 1970 and two deltas.
func otlpRequest() pmetricotlp.ExportRequest {
	request := pmetricotlp.NewExportRequest()
	resource := request.Metrics().ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "shop")
	resource.Resource().Attributes().PutStr("host.arch", "arm64")
	metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
	addSum := func(name string, temporality pmetric.AggregationTemporality, times ...int64) {
		metric := metrics.AppendEmpty()
		metric.SetName(name)
		metric.SetUnit("s")
		sum := metric.SetEmptySum()
		sum.SetIsMonotonic(true)
		sum.SetAggregationTemporality(temporality)
		for _, at := range times {
			point := sum.DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.Timestamp(at * 1e6))
			point.SetIntValue(1)
			point.Attributes().PutStr("http.route", "/")
		}
	}
	addSum("http.busy", pmetric.AggregationTemporalityCumulative, 0, now)
	addSum("http.delta", pmetric.AggregationTemporalityDelta, now, now)
	return request
}

func TestOTLP(t *testing.T) {
	const fingerprint = "f0354408b883ba59" // stored in series, so it must never change
	for contentType, codec := range map[string]struct {
		request  func(pmetricotlp.ExportRequest) ([]byte, error)
		response func(pmetricotlp.ExportResponse, []byte) error
		status   func([]byte, proto.Message) error
	}{
		"application/x-protobuf": {pmetricotlp.ExportRequest.MarshalProto, pmetricotlp.ExportResponse.UnmarshalProto, proto.Unmarshal},
		"application/json":       {pmetricotlp.ExportRequest.MarshalJSON, pmetricotlp.ExportResponse.UnmarshalJSON, protojson.Unmarshal},
	} {
		t.Run(contentType, func(t *testing.T) {
			raw, err := codec.request(otlpRequest())
			require.NoError(t, err)

			for encoding, body := range map[string][]byte{"": raw, "gzip": gzipped(t, raw)} {
				f := newFront(api.Config{})
				w := f.post("/otlp/v1/metrics", body, "Content-Type", contentType, "Content-Encoding", encoding)
				requireReply(t, w, http.StatusOK)
				require.Equal(t, contentType, w.Header().Get("Content-Type"))
				require.Equal(t, []rowstest.Row{
					row(now, "http_busy_seconds_total", "http_route", "/", "job", "shop", "otel_resource", fingerprint),
					row(now, "target_info", "host_arch", "arm64", "job", "shop", "otel_resource", fingerprint),
				}, f.saved)

				response := pmetricotlp.NewExportResponse()
				require.NoError(t, codec.response(response, w.Body.Bytes()))
				require.EqualValues(t, 3, response.PartialSuccess().RejectedDataPoints())
				require.Contains(t, response.PartialSuccess().ErrorMessage(), `"http.delta" has Delta temporality`)
				require.Contains(t, response.PartialSuccess().ErrorMessage(), "retention horizon")
			}

			f := newFront(api.Config{})
			f.before = func(*rows.Batch) error { return errors.New("no quorum") }
			for code, body := range map[int][]byte{http.StatusServiceUnavailable: raw, http.StatusBadRequest: raw[:len(raw)/2]} {
				w := f.post("/otlp/v1/metrics", body, "Content-Type", contentType)
				requireReply(t, w, code)
				var reason status.Status
				require.NoError(t, codec.status(w.Body.Bytes(), &reason))
				require.NotEmpty(t, reason.GetMessage())
			}
		})
	}
	requireReply(t, newFront(api.Config{}).post("/otlp/v1/metrics", nil, "Content-Type", "text/plain"), http.StatusUnsupportedMediaType)
}
