package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const otlpHistogram = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"wait","unit":"s","description":"How long.","histogram":{
	"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"%[1]d000000000","count":"1","explicitBounds":[1,5],"bucketCounts":["0","1","0"],
	"exemplars":[{"timeUnixNano":"%[1]d000000000","asDouble":2.5,"traceId":"0102030405060708090a0b0c0d0e0f10"}]}]}}]}]}]}`

func TestMetadataAndExemplarsAreOneTenantsAndGoWithIt(t *testing.T) {
	const exemplars = "/api/v1/query_exemplars?query=wait_seconds_bucket"
	f, now := start(t, harness.Config{}, loadgen.Config{Series: 60}), time.Now().Unix()
	reply, err := http.Post(f.Nodes[0].URL+"/otlp/v1/metrics", "application/json", strings.NewReader(fmt.Sprintf(otlpHistogram, now)))
	f.must(err)
	f.must(reply.Body.Close())
	require.Equal(t, http.StatusOK, reply.StatusCode)
	f.must(harness.Await(f.ctx, "the exemplar", 50*time.Millisecond, func(context.Context) error {
		if _, text := f.as("default", f.Nodes[1], exemplars, ""); !strings.Contains(text, "trace_id") {
			return fmt.Errorf("got %s", text)
		}
		return nil
	}))
	require.JSONEq(t, fmt.Sprintf(`{"status":"success","data":[{"seriesLabels":{"__name__":"wait_seconds_bucket","le":"5"},
		"exemplars":[{"labels":{"trace_id":"0102030405060708090a0b0c0d0e0f10"},"value":"2.5","timestamp":%d}]}]}`, now),
		f.expect("default", f.Nodes[2], exemplars, "", http.StatusOK))
	f.expect("default", f.Nodes[2], "/api/v1/metadata", "", http.StatusOK, `{"wait_seconds":[{"type":"histogram","help":"How long.","unit":"seconds"}]}`)
	f.expect("default|other", f.Nodes[2], exemplars, "", http.StatusOK, `"__tenant_id__":"default"`)
	f.expect("default", f.Nodes[2], exemplars+fmt.Sprint("&start=", now+1), "", http.StatusOK, `"data":[]`)
	none := func(name, filter string) {
		f.expect(name, f.Nodes[2], exemplars+filter, "", http.StatusOK, `"data":[]`)
		f.expect(name, f.Nodes[2], "/api/v1/metadata?"+filter, "", http.StatusOK, `"data":{}`)
	}
	none("other", "")
	none("default", "&extra_label=team=b")
	succeed(t, f.operator("tenants", "delete", "default", "--reason", "gone"))
	none("default", "")
}

// readRequest returns the body of a remote read of the series whose label matches a pattern.
func readRequest(t testing.TB, label, pattern string, accepted ...prompb.ReadRequest_ResponseType) string {
	raw, err := (&prompb.ReadRequest{AcceptedResponseTypes: accepted, Queries: []*prompb.Query{{
		EndTimestampMs: time.Now().UnixMilli(), Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: label, Value: pattern}},
	}}}).Marshal()
	require.NoError(t, err)
	return string(snappy.Encode(nil, raw))
}

func TestARemoteReadOfSamplesIsWholeOrRefused(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	f.expect("acme", f.Nodes[0], "/api/v1/import", numbered("up", 4), http.StatusNoContent)
	request := func(pattern string) string { return readRequest(t, "i", pattern) }
	raw, err := snappy.Decode(nil, []byte(f.expect("acme", f.Nodes[1], "/api/v1/read", request("[123]"), http.StatusOK)))
	f.must(err)
	var answer prompb.ReadResponse
	f.must(answer.Unmarshal(raw))
	require.Len(t, answer.Results[0].Timeseries, 3)
	for i, series := range answer.Results[0].Timeseries {
		require.Equal(t, fmt.Sprint(i+1), series.Labels[1].Value)
		require.Len(t, series.Samples, 1)
	}
	f.expect("acme", f.Nodes[1], "/api/v1/read", request("("), http.StatusBadRequest, "missing closing")
	f.expect("acme", f.Nodes[1], "/api/v1/read", request(strings.Repeat("a{1000}", 100)), http.StatusBadRequest, "limit")
	f.expect("acme", f.Nodes[1], "/api/v1/read", "query=up", http.StatusBadRequest, "not a remote read request")
	f.must(harness.Each(f.Without(f.Nodes[1]), func(n *harness.Node) error { return n.Kill(f.ctx) }))
	f.expect("acme", f.Nodes[1], "/api/v1/read", request(".+"), http.StatusServiceUnavailable)
}
