package test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestExemplarsThatAreSentAfterADeletionAreShown(t *testing.T) {
	const name, exemplars = "default", "/api/v1/query_exemplars?query="
	f, at := start(t, harness.Config{}, loadgen.Config{}), time.Now().Add(-time.Minute).Unix()
	via := f.Nodes[0]
	send := func(metric string) {
		body := strings.Replace(fmt.Sprintf(otlpHistogram, at), "wait", metric, 1)
		reply, err := http.Post(via.URL+"/otlp/v1/metrics", "application/json", strings.NewReader(body))
		f.must(err)
		f.must(reply.Body.Close())
		require.Equal(t, http.StatusOK, reply.StatusCode)
	}
	awaitExemplar := func(metric string) {
		f.must(harness.Await(f.ctx, "the exemplar of "+metric, 50*time.Millisecond, func(context.Context) error {
			if _, text := f.as(name, via, exemplars+metric+"_seconds_bucket", ""); !strings.Contains(text, "trace_id") {
				return fmt.Errorf("got %s", text)
			}
			return nil
		}))
	}
	send("wait")
	awaitExemplar("wait")
	f.tsdb(via.URL, name, "delete_series", url.Values{"match[]": {"wait_seconds_bucket"}}, http.StatusNoContent)

	send("wait")
	send("later") // once this one's exemplar has been passed on, so has the other
	awaitExemplar("later")
	f.expect(name, via, "/api/v1/export?match[]=wait_seconds_bucket", "", http.StatusOK, `"le":"5"`)
	require.Contains(t, f.expect(name, via, exemplars+"wait_seconds_bucket", "", http.StatusOK), "trace_id", "the row is back without its exemplar")

	f.tsdb(via.URL, name, "delete_series", url.Values{"match[]": {"wait_seconds_bucket"}}, http.StatusNoContent)
	for _, n := range f.Nodes {
		require.NotContains(t, f.expect(name, n, exemplars+"wait_seconds_bucket", "", http.StatusOK), "trace_id", "it is exempt from a later deletion")
	}
}
