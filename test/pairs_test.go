//go:build integration

package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const pairConfig = `
global: {scrape_interval: 500ms, external_labels: {__replica__: %s}}
scrape_configs:
  - {job_name: shop, params: {agent: [%[1]s]}, static_configs: [{targets: [%q]}]}
remote_write:
  - url: %s/api/v1/write
    queue_config: {batch_send_deadline: 100ms, max_backoff: 200ms}
`

// TestAPairOfPrometheusServersCountsOnce has two real servers scrape one target and write to different nodes. The one that
// leads dies, and a node with it. The target's counter is a minute behind for the other, so a plain switch would be a reset.
func TestAPairOfPrometheusServersCountsOnce(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	began := time.Now()
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ahead := map[string]float64{"a": 60}[r.FormValue("agent")]
		// With timestamps, a scrape that times out on a busy machine does not end the series.
		fmt.Fprintf(w, "disk_bytes{disk=\"x\"} 100 %[1]d\ndisk_bytes{disk=\"y\"} 35 %[1]d\nseconds_total %[2]f %[1]d\n",
			time.Now().UnixMilli(), ahead+time.Since(began).Seconds())
	}))
	defer target.Close()
	run := func(agent string, receiver *harness.Node) (kill func()) {
		own, dir := *f, t.TempDir()
		own.ctx, kill = context.WithCancel(f.ctx)
		config := fmt.Appendf(nil, pairConfig, agent, target.Listener.Addr(), receiver.URL)
		f.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), config, 0o600))
		runPrometheus(&own, dir, reserveAddr(f))
		return kill
	}
	killLeader := run("a", f.victim)
	defer run("b", f.peers[0])()

	reader := f.peers[1].URL
	awaitScrapes := func(agent string) time.Time {
		since := time.Now()
		f.must(harness.Await(f.ctx, "scrapes by "+agent, 100*time.Millisecond, func(ctx context.Context) error {
			expr := fmt.Sprintf(`count_over_time(seconds_total{__replica__=%q}[%dms]) >= 6`, agent, time.Since(since).Milliseconds()+1)
			result, err := f.d.Client.Query(ctx, reader, "default", expr, time.Now().UnixMilli())
			if err == nil && len(result) == 0 {
				err = fmt.Errorf("%s is empty", expr)
			}
			return err
		}))
		return time.Now()
	}
	awaitScrapes("b")
	both := awaitScrapes("a")
	killLeader()
	f.must(f.victim.Kill(f.ctx))
	end := awaitScrapes("b")
	awaitScrapes("b")

	values := func(expr string, form url.Values) []float64 {
		form.Set("query", expr)
		form.Set("start", loadgen.Seconds(both.Add(-time.Second).UnixMilli()))
		form.Set("end", loadgen.Seconds(end.UnixMilli()))
		form.Set("step", "0.1")
		reply, err := f.d.Client.Get(f.ctx, reader, "default", "query_range", form)
		f.must(err)
		result, err := loadgen.ParseResult(reply)
		f.must(err)
		require.Len(t, result, 1, expr)
		return result[0].Values
	}
	steps := len(values(`vector(1)`, url.Values{}))
	always := func(v float64) []float64 { return slices.Repeat([]float64{v}, steps) }
	require.Equal(t, always(270), values(`sum(disk_bytes)`, url.Values{"dedup": {"false"}}))
	require.Equal(t, always(135), values(`sum(disk_bytes)`, url.Values{}))
	require.Equal(t, always(0), values(`resets(seconds_total[1h])`, url.Values{}))

	// A busy machine may make either server miss scrapes, so the pair is held to what b alone saw, and to the clock.
	const behind = `max(timestamp(seconds_total{__replica__="b"})) - max(timestamp(seconds_total))`
	require.Less(t, slices.Max(values(behind, url.Values{})), 1.5)
	require.LessOrEqual(t, slices.Max(values(`count_over_time(seconds_total[3s])`, url.Values{})), 9.0) // one server has 6, and two 12
	require.Less(t, slices.Max(values(`increase(seconds_total[1h])`, url.Values{})), time.Since(began).Seconds()+30)
}
