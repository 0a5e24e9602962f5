//go:build integration

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const prometheusConfig = `
global: {scrape_interval: 500ms}
scrape_configs:
  - {job_name: prometheus, static_configs: [{targets: [%q]}]}
  - {job_name: stemma, static_configs: [{targets: %s}]}
remote_write:
  - url: %s/api/v1/write
    queue_config: {batch_send_deadline: 200ms, max_backoff: 200ms}
`

// TestPrometheusAgreesThroughANodesDeath has a real Prometheus scrape itself and
// the nodes, and write to one node while another dies and returns, and then while
// that one does. Afterwards both must give the same answers.
func TestPrometheusAgreesThroughANodesDeath(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	receiver := f.peers[0]
	prometheus := startPrometheus(f, receiver)
	client := loadgen.NewClient(nil, prometheus)
	defer client.Close()
	began := time.Now()

	// awaitScrapes waits until the cluster has a few scrapes of Prometheus from after the call.
	awaitScrapes := func() {
		since := time.Now()
		f.must(harness.Await(f.ctx, "scrapes to arrive", 100*time.Millisecond, func(ctx context.Context) error {
			expr := fmt.Sprintf(`count_over_time(up{job="prometheus"}[%dms]) >= 4`, time.Since(since).Milliseconds()+1)
			result, err := client.Query(ctx, receiver.URL, "default", expr, time.Now().UnixMilli())
			if err == nil && len(result) == 0 {
				err = fmt.Errorf("%s is empty", expr)
			}
			return err
		}))
	}
	awaitScrapes()
	f.must(f.victim.Kill(f.ctx))
	awaitScrapes()
	f.settle(f.peers...)
	f.must(f.victim.Start())
	f.converge()
	f.must(receiver.Kill(f.ctx))
	time.Sleep(2 * time.Second) // Prometheus keeps what it scrapes meanwhile, and retries
	f.must(receiver.Start())
	awaitScrapes()
	end := time.Now()
	awaitScrapes()
	f.converge()

	// Versions of PromQL differ on a row at a range's very start, so every range is wider than the run.
	over := loadgen.Seconds(end.UnixMilli())
	compare := func(call string, form url.Values) error {
		var results [2][]loadgen.Series
		for i, base := range []string{prometheus, f.victim.URL} {
			reply, err := client.Get(f.ctx, base, "default", call, form)
			require.NoError(t, err)
			results[i], err = loadgen.ParseResult(reply)
			require.NoError(t, err)
		}
		require.NotEmpty(t, results[0], form.Get("query"))
		return loadgen.SameResult(results[0], results[1])
	}
	// Prometheus sends through several queues, and the last rows before end may still
	// be in one. Once the rows agree, every other query must at the first try.
	f.must(harness.Await(f.ctx, "the raw rows to agree", time.Second, func(context.Context) error {
		return compare("query", url.Values{"query": {`{job=~".+"}[1h]`}, "time": {over}})
	}))
	for _, expr := range []string{
		`up`,
		`count by (job, instance) ({job=~".+"})`, // stale markers end the dead node's series
		`sum by (job) (count_over_time(up[1h]))`,
		`max_over_time(go_goroutines[1h]) - min_over_time(go_goroutines[1h])`,
		`sum by (instance) (irate(process_cpu_seconds_total[1h]))`,
		`resets(process_cpu_seconds_total[1h])`,
		`histogram_quantile(0.9, sum by (le) (prometheus_http_request_duration_seconds_bucket))`,
	} {
		form := url.Values{"query": {expr}, "start": {loadgen.Seconds(began.UnixMilli())}, "end": {over}, "step": {"0.25"}}
		require.NoError(t, compare("query_range", form), expr)
	}
	down, err := client.Query(f.ctx, f.victim.URL, "default", `min_over_time(up{job="stemma"}[1h]) == 0`, end.UnixMilli())
	f.must(err)
	require.GreaterOrEqual(t, len(down), 2, "both deaths are on record")
}

// startPrometheus returns the URL of a Prometheus that writes to a node.
func startPrometheus(f *fixture, receiver *harness.Node) string {
	addr, dir := reserveAddr(f), f.t.TempDir()
	targets, err := json.Marshal(harness.URLs(f.Nodes...))
	f.must(err)
	config := fmt.Appendf(nil, prometheusConfig, addr, strings.ReplaceAll(string(targets), "http://", ""), receiver.URL)
	f.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), config, 0o600))
	return runPrometheus(f, dir, addr)
}

func reserveAddr(f *fixture) string {
	port, release, err := harness.ReservePorts(1)
	f.must(err)
	f.t.Cleanup(release)
	return fmt.Sprint("127.0.0.1:", port)
}

// runPrometheus starts a Prometheus on the prometheus.yml in dir, and returns its URL.
func runPrometheus(f *fixture, dir, addr string, flags ...string) string {
	cmd := exec.CommandContext(f.ctx, "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--web.listen-address="+addr, "--log.level=error")
	cmd.Args = append(cmd.Args, flags...)
	cmd.Dir, cmd.Stderr = dir, f.t.Output()
	f.must(cmd.Start())
	f.t.Cleanup(func() { _ = cmd.Wait() }) // ctx kills it
	return "http://" + addr
}
