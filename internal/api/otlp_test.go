package api_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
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
				require.Equal(t, contentType, w.Header().Get("Content-Type"))
				if code == http.StatusBadRequest {
					require.Len(t, reason.GetDetails(), 1)
					require.NoError(t, reason.GetDetails()[0].UnmarshalTo(new(errdetails.BadRequest)))
				} else {
					require.Equal(t, "1", w.Header().Get("Retry-After"))
				}
			}
		})
	}
	requireReply(t, newFront(api.Config{}).post("/otlp/v1/metrics", nil, "Content-Type", "text/plain"), http.StatusUnsupportedMediaType)
}

// Some exporters log a partial success that is present, even if it is empty.
func TestAFullSuccessInOTLPHasNoPartialSuccess(t *testing.T) {
	good := pmetric.NewMetrics()
	addGauge(newScope(good), "calls")
	for _, metrics := range []pmetric.Metrics{good, pmetric.NewMetrics()} {
		request := pmetricotlp.NewExportRequestFromMetrics(metrics)
		for contentType, c := range map[string]struct {
			marshal func() ([]byte, error)
			want    string
		}{"application/x-protobuf": {request.MarshalProto, ""}, "application/json": {request.MarshalJSON, "{}"}} {
			body, err := c.marshal()
			require.NoError(t, err)
			w := newFront(api.Config{}).post("/otlp/v1/metrics", body, "Content-Type", contentType)
			requireReply(t, w, http.StatusOK)
			require.Equal(t, contentType, w.Header().Get("Content-Type"))
			require.Equal(t, c.want, w.Body.String())
		}
	}
}

// JavaScript writes a NaN as null, and protobuf's JSON lets null stand for any field that is not set.
func TestANullInOTLPIsAFieldThatIsNotSet(t *testing.T) {
	body := fmt.Appendf(nil, `{"resourceMetrics":[{"resource":null,"scopeMetrics":[{"scope":{"name":null},"metrics":[
		{"name":"ratio","unit":null,"gauge":{"dataPoints":[
			{"asDouble":null,"timeUnixNano":"%[1]d"},
			{"asInt" : null,"asDouble":1,"startTimeUnixNano":null,"exemplars":null,"flags":null,"timeUnixNano":"%[1]d",
				"attributes":[{"key":"text","value":{"stringValue":"\"a\":null\\"}},{"key":"none","value":{"doubleValue":null}}]}]}},
		{"name":"size","histogram":{"aggregationTemporality":2,"dataPoints":[
			{"count":1,"sum":null,"min":null,"max":null,"timeUnixNano":"%[1]d"}]}}]}]}]}`, now*1e6)
	f := newFront(api.Config{})
	requireReply(t, f.post("/otlp/v1/metrics", body, "Content-Type", "application/json"), http.StatusOK, `"rejectedDataPoints":"1"`, "untranslatable")
	require.ElementsMatch(t, []rowstest.Row{row(now, "ratio", "text", `"a":null\`), row(now, "size_count"), row(now, "size_bucket", "le", "+Inf")}, f.saved)
}

// Prometheus does the same. Keeping them apart would give stored series other labels.
func TestPointsThatNameAJobAreOfThatService(t *testing.T) {
	service, other, f := pmetric.NewMetrics(), pmetric.NewMetrics(), newFront(api.Config{})
	addGauge(newScope(service, "service.name", "shop"), "calls").SetIntValue(1)
	addGauge(newScope(other), "calls", "job", "shop").SetIntValue(2)
	f.postOTLP(t, service)
	f.postOTLP(t, other)
	require.Len(t, f.saved, 2)
	require.NotEqual(t, f.saved[0].Value, f.saved[1].Value)
	for _, saved := range f.saved {
		require.Equal(t, rowstest.Labels("calls", "job", "shop"), saved.Labels)
	}
}

func TestEveryRefusalOfOTLPIsAStatus(t *testing.T) {
	for code, request := range map[int][]string{
		http.StatusForbidden:            {"/otlp/v1/metrics", "Sec-Fetch-Site", "cross-site"},
		http.StatusNotFound:             {"/otlp/v1/traces"},
		http.StatusBadRequest:           {"/api/v1/otlp/v1/metrics", "X-Scope-OrgID", "a|b"},
		http.StatusUnsupportedMediaType: {"/otlp/v1/metrics", "Content-Encoding", "br"},
	} {
		w := newFront(api.Config{}).post(request[0], []byte("{}"), append(request[1:], "Content-Type", "application/json")...)
		requireReply(t, w, code)
		require.Equal(t, "application/json", w.Header().Get("Content-Type"), code)
		var reason status.Status
		require.NoError(t, protojson.Unmarshal(w.Body.Bytes(), &reason), code)
		require.NotEmpty(t, reason.GetMessage(), code)
	}
}

func TestAnEmptyKeyInOTLPHidesNoField(t *testing.T) {
	body := fmt.Appendf(nil, `{"":1,"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"ratio","gauge":{"dataPoints":[{"asDouble":1,"timeUnixNano":"%d"}]}}]}]}]}`, now*1e6)
	f := newFront(api.Config{})
	requireReply(t, f.post("/otlp/v1/metrics", body, "Content-Type", "application/json"), http.StatusOK)
	require.Equal(t, []rowstest.Row{row(now, "ratio")}, f.saved)
}

func TestSourcesThatDifferOnlyInATypeShareNoSeries(t *testing.T) {
	for _, attributesOf := range []func(pmetric.ResourceMetrics) pcommon.Map{
		func(r pmetric.ResourceMetrics) pcommon.Map { return r.Resource().Attributes() },
		func(r pmetric.ResourceMetrics) pcommon.Map { return r.ScopeMetrics().At(0).Scope().Attributes() },
	} {
		for _, values := range [][]any{{"200", 200}, {[]any{200}, []any{200.0}}} {
			request, f := pmetric.NewMetrics(), newFront(api.Config{})
			for i, value := range values {
				addGauge(newScope(request), "calls").SetIntValue(int64(i))
				require.NoError(t, attributesOf(request.ResourceMetrics().At(i)).PutEmpty("service.instance.id").FromRaw(value))
			}
			f.postOTLP(t, request)
			require.Len(t, f.saved, 1, values)
		}
	}
}

func TestStreamsThatDifferOnlyInATypeShareNoSeries(t *testing.T) {
	request, f := pmetric.NewMetrics(), newFront(api.Config{})
	scope := newScope(request)
	plain := addGauge(scope, "calls", "code", "200")
	plain.SetIntValue(1)
	numbered := addGauge(scope, "calls")
	numbered.Attributes().PutInt("code", 200)
	numbered.SetIntValue(2)
	sum := scope.Metrics().AppendEmpty()
	sum.SetName("calls")
	sum.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	summed := sum.Sum().DataPoints().AppendEmpty()
	plain.CopyTo(summed)
	summed.SetIntValue(3)
	f.postOTLP(t, request)
	require.Equal(t, []rowstest.Row{row(now, "calls", "code", "200")}, f.saved)
}
