//go:build clients

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"

	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// clientRun is a real client that writes to one node of a cluster, with TLS and
// a token. .ci/clients builds the programs and runs these tests.
type clientRun struct {
	*fixture
	receiver *harness.Node
	tokens   loadgen.TenantTokens
	caFile   string
	addr     string // where the client listens
	dir      string // where it runs
}

func newClientRun(t *testing.T) *clientRun {
	f := start(t, harness.Config{TLS: true}, loadgen.Config{Series: 3000, RequestRows: 500})
	port, release, err := harness.ReservePorts(1)
	f.must(err)
	t.Cleanup(release)
	return &clientRun{
		fixture: f, receiver: f.peers[0], tokens: f.d.Client.Tokens[tenant.Default],
		caFile: filepath.Join(f.Authority().NodeDir(), creds.CAFile),
		addr:   fmt.Sprint("127.0.0.1:", port), dir: t.TempDir(),
	}
}

func (r *clientRun) writeFile(name, format string, args ...any) {
	r.must(os.WriteFile(filepath.Join(r.dir, name), fmt.Appendf(nil, format, args...), 0o600))
}

// launch starts the client, and waits until it answers HTTP.
func (r *clientRun) launch(program string, args ...string) {
	cmd := exec.CommandContext(r.ctx, program, args...)
	cmd.Dir, cmd.Stderr = r.dir, r.t.Output()
	r.must(cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() }) // ctx kills it
	r.await(program+" to listen", func(context.Context) error {
		response, err := http.Head("http://" + r.addr)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}

func (r *clientRun) await(what string, try func(context.Context) error) {
	r.t.Helper()
	r.must(harness.Await(r.ctx, what, 100*time.Millisecond, try))
}

// throughFailures has the client take rows in each state of the cluster: whole,
// with a replica dead, with the node it writes to dead, and whole again. After
// each state in which it can, the client must deliver all that it has taken.
func (r *clientRun) throughFailures(take func(), delivered func(context.Context) error) {
	takeAndDeliver := func() {
		take()
		r.await("the client's rows", delivered)
	}
	takeAndDeliver()
	r.must(r.victim.Kill(r.ctx))
	takeAndDeliver()
	r.must(r.victim.Run(r.ctx))
	r.converge()

	r.must(r.receiver.Kill(r.ctx))
	take()
	time.Sleep(time.Second) // long enough for the client to try, and fail
	r.must(r.receiver.Run(r.ctx))
	takeAndDeliver()
}

// vmagent compresses with zstd, and falls back to snappy if that is refused.
func TestClientVmagent(t *testing.T) {
	r := newClientRun(t)
	r.launch("vmagent", "-httpListenAddr="+r.addr, "-loggerLevel=WARN", "-remoteWrite.url="+r.receiver.URL+"/api/v1/write",
		"-remoteWrite.tlsCAFile="+r.caFile, "-remoteWrite.bearerToken="+r.tokens.Write,
		"-remoteWrite.flushInterval=100ms", "-remoteWrite.retryMaxInterval=1s", "-remoteWrite.queues=2")
	r.d.Client.Writes.Set("http://" + r.addr)

	r.throughFailures(func() { r.write(5) }, func(ctx context.Context) error {
		_, err := r.d.Verify(ctx)
		return err
	})
	r.must(r.Check(r.ctx, r.d))
}

const prometheus3Config = `
global: {scrape_interval: 200ms}
scrape_configs:
  - {job_name: self, scrape_native_histograms: true, static_configs: [{targets: [%q]}]}
remote_write:
  - url: %s/api/v1/write
    protobuf_message: io.prometheus.write.v2.Request
    send_native_histograms: true
    authorization: {credentials: %q}
    tls_config: {ca_file: %q}
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
`

// Prometheus 3 scrapes itself, native histograms included, and sends remote write
// 2.0. promtool must then get the same raw rows from it and from Stemma.
func TestClientPrometheus3(t *testing.T) {
	r := newClientRun(t)
	r.writeFile("prometheus.yml", prometheus3Config, r.addr, r.receiver.URL, r.tokens.Write, r.caFile)
	r.writeFile("http.yml", "authorization: {credentials: %q}\ntls_config: {ca_file: %q}", r.tokens.Read, r.caFile)
	r.launch("prometheus", "--config.file=prometheus.yml", "--web.listen-address="+r.addr, "--log.level=warn")

	query := func(ctx context.Context, server, expr string, at time.Time) (series []any, err error) {
		cmd := exec.CommandContext(ctx, "promtool", "query", "instant", "--http.config.file=http.yml", "--format=json",
			"--time="+at.Format(time.RFC3339Nano), server, expr)
		cmd.Dir = r.dir
		output, err := cmd.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("promtool: %w: %s", err, output)
		}
		return series, json.Unmarshal(output, &series)
	}
	var end time.Time
	scrape := func() {
		since := time.Now()
		r.await("scrapes", func(ctx context.Context) error {
			expr := fmt.Sprintf("count_over_time(up[%dms]) >= 3", time.Since(since).Milliseconds()+1)
			series, err := query(ctx, "http://"+r.addr, expr, time.Now())
			if err == nil && len(series) == 0 {
				err = fmt.Errorf("%s is empty", expr)
			}
			return err
		})
		end = time.Now().Truncate(time.Millisecond)
	}
	agree := func(ctx context.Context, expr string) error {
		var answers [2]map[string]bool
		for i, server := range []string{"http://" + r.addr, r.peers[1].URL} {
			series, err := query(ctx, server, expr, end)
			if err != nil {
				return err
			}
			answers[i] = map[string]bool{}
			for _, s := range series {
				answers[i][fmt.Sprint(s)] = true
			}
		}
		require.NotEmpty(t, answers[0], expr)
		if !maps.Equal(answers[0], answers[1]) {
			return fmt.Errorf("%s: Prometheus's %d series differ from Stemma's %d", expr, len(answers[0]), len(answers[1]))
		}
		return nil
	}
	allRows := func(ctx context.Context) error { return agree(ctx, `{job="self"}[1h]`) }

	r.throughFailures(scrape, allRows)
	r.converge()
	r.settle(r.Nodes...)
	r.must(allRows(r.ctx))
	r.must(agree(r.ctx, `histogram_quantile(0.9, increase(prometheus_http_request_duration_seconds{handler="/metrics"}[1h]))`))
}

const collectorConfig = `
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
exporters:
  otlp_http:
    endpoint: %s/otlp
    headers: {Authorization: Bearer %s}
    tls: {ca_file: %q}
    retry_on_failure: {initial_interval: 200ms, max_interval: 1s}
service:
  telemetry: {metrics: {level: none}, logs: {level: warn}}
  pipelines: {metrics: {receivers: [otlp], exporters: [otlp_http]}}
`

// The collector is given a counter and an exponential histogram whose nth points
// both count n, so one sum shows that each arrived, and arrived once.
func TestClientCollector(t *testing.T) {
	r := newClientRun(t)
	r.writeFile("collector.yml", collectorConfig, r.addr, r.receiver.URL, r.tokens.Write, r.caFile)
	r.launch("collector", "--config=collector.yml")

	first := time.Now().Add(-30 * time.Minute)
	sent := 0
	send := func() {
		for range 20 {
			sent++
			body, err := otlpPoints(first.Add(time.Duration(sent)*time.Second), sent).MarshalProto()
			r.must(err)
			response, err := http.Post("http://"+r.addr+"/v1/metrics", "application/x-protobuf", bytes.NewReader(body))
			r.must(err)
			r.must(response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
	}
	r.throughFailures(send, func(ctx context.Context) error {
		for _, expr := range []string{
			`sum_over_time(shop_orders_total{job="shop"}[1h])`,
			`histogram_count(sum_over_time(shop_latency_seconds{job="shop"}[1h]))`,
		} {
			result, err := r.d.Client.Query(ctx, r.peers[1].URL, tenant.Default, expr, time.Now().UnixMilli())
			if want := sent * (sent + 1) / 2; err != nil || len(result) != 1 || result[0].Values[0] != float64(want) {
				return errors.Join(err, fmt.Errorf("%s is %v, want %d", expr, result, want))
			}
		}
		return nil
	})
}

func otlpPoints(at time.Time, count int) pmetricotlp.ExportRequest {
	request := pmetricotlp.NewExportRequest()
	resource := request.Metrics().ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "shop")
	metrics := resource.ScopeMetrics().AppendEmpty().Metrics()

	orders := metrics.AppendEmpty()
	orders.SetName("shop.orders")
	orders.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	orders.Sum().SetIsMonotonic(true)
	total := orders.Sum().DataPoints().AppendEmpty()
	total.SetTimestamp(pcommon.NewTimestampFromTime(at))
	total.SetIntValue(int64(count))

	latency := metrics.AppendEmpty()
	latency.SetName("shop.latency")
	latency.SetUnit("s")
	latency.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	spread := latency.ExponentialHistogram().DataPoints().AppendEmpty()
	spread.SetTimestamp(total.Timestamp())
	spread.SetCount(uint64(count))
	spread.Positive().BucketCounts().Append(uint64(count))
	return request
}
