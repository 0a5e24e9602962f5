//go:build clients

package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

const exemplarsConfig = `
global: {scrape_interval: 200ms}
scrape_configs:
  - {job_name: app, static_configs: [{targets: [%q]}]}
  - {job_name: self, scrape_native_histograms: true, static_configs: [{targets: [%q]}]}
remote_write:
  - url: %s/api/v1/write
    protobuf_message: %s
    send_exemplars: true
    send_native_histograms: true
    metadata_config: {send_interval: 1s}
    authorization: {credentials: %q}
    tls_config: {ca_file: %q}
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
`

const exposition = `# TYPE wait_seconds histogram
# UNIT wait_seconds seconds
# HELP wait_seconds How long it <took>.
wait_seconds_bucket{le="1.0"} 1 # {trace_id="abc"} 0.5 %d.25
wait_seconds_bucket{le="+Inf"} 1
wait_seconds_count 1
wait_seconds_sum 0.5
# EOF
`

// One Prometheus writes, and Stemma must then have its metadata and exemplars. Another, which has nothing of its own,
// must give the same answers as the first by remote read.
func TestClientPrometheus3ReadsBackWhatItWrote(t *testing.T) {
	for _, message := range []string{"prometheus.WriteRequest", "io.prometheus.write.v2.Request"} {
		t.Run(message, func(t *testing.T) {
			r := newClientRun(t)
			text := fmt.Sprintf(exposition, time.Now().Unix()+60) // Prometheus sends none from before its start
			app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
				_, _ = io.WriteString(w, text) // the scrape is repeated
			}))
			defer app.Close()
			r.writeFile("prometheus.yml", exemplarsConfig, app.Listener.Addr(), r.addr, r.receiver.URL, message, r.tokens.Write, r.caFile)
			r.launch("prometheus", "--config.file=prometheus.yml", "--web.listen-address="+r.addr, "--log.level=warn",
				"--enable-feature=exemplar-storage,metadata-wal-records")
			agree := func(server, call string, form url.Values, phrase string) {
				require.EventuallyWithT(t, func(t *assert.CollectT) {
					want, err := r.d.Client.Get(r.ctx, "http://"+r.addr, tenant.Default, call, form)
					require.NoError(t, err)
					got, err := r.d.Client.Get(r.ctx, server, tenant.Default, call, form)
					require.NoError(t, err)
					require.Contains(t, string(got), phrase)
					require.JSONEq(t, string(want), string(got))
				}, time.Minute, 200*time.Millisecond, "%s %v", call, form)
			}
			memosAgree := func() {
				agree(r.peers[1].URL, "metadata", url.Values{"metric": {"wait_seconds"}}, "histogram")
				agree(r.peers[1].URL, "metadata", url.Values{"metric": {"go_goroutines"}}, "gauge")
				agree(r.peers[1].URL, "query_exemplars", url.Values{"query": {`rate(wait_seconds_bucket{job=~"a.*"}[5m])`}}, "abc")
			}
			memosAgree()
			r.must(r.victim.Kill(r.ctx))
			memosAgree()

			port, release, err := harness.ReservePorts(1)
			r.must(err)
			defer release()
			reader := *r
			reader.addr, reader.dir = fmt.Sprint("127.0.0.1:", port), t.TempDir()
			reader.writeFile("prometheus.yml", "remote_read: [{url: %s/api/v1/read, read_recent: true, authorization: {credentials: %q}, tls_config: {ca_file: %q}}]",
				r.peers[1].URL, r.tokens.Read, r.caFile)
			reader.launch("prometheus", "--config.file=prometheus.yml", "--web.listen-address="+reader.addr, "--log.level=warn")
			for query, phrase := range map[string]string{
				`{__name__=~"go_.*|wait.*"}[1h]`:               "values",
				`prometheus_http_request_duration_seconds[1h]`: "histograms",
			} {
				agree("http://"+reader.addr, "query", url.Values{"query": {query}, "time": {fmt.Sprint(time.Now().Unix() + 1)}}, phrase)
			}
		})
	}
}
