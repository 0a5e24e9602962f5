//go:build integration

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const comparedRules = `
groups:
  - name: g
    interval: 1s
    rules:
      - {record: "job:load:sum", expr: sum by (job) (load), labels: {unit: cores}}
      - {record: "load:high", expr: load > 5}
      - alert: High
        expr: load:high
        for: 2s
        labels: {severity: '{{ if gt $value 50.0 }}page{{ else }}ticket{{ end }}'}
        annotations:
          summary: '{{ $labels.instance | stripPort }} is at {{ $value | humanize }}'
          peers: '{{ range query "load" | sortByLabel "instance" }}{{ .Labels.instance }} {{ end }}'
      - {alert: Patient, expr: load:high, for: 1m}
      - {alert: Sticky, expr: 'load{instance="a:80"} > 5', keep_firing_for: 10s}
`

// Each instance has these values for stage each, and then ends. A stage has room for several missed evaluations.
var comparedLoad = map[string][]float64{"a:80": {7, 1, 7, 1}, "b:80": {1, 9, 9000, 1}}

const stage = 7 * time.Second

// runAlertmanager returns the address of a real Alertmanager, and a function that lists what it has told its receiver of one tenant.
func runAlertmanager(ctx context.Context, t *testing.T) (addr string, told func(tenant string) map[string][]string) {
	var mu sync.Mutex
	heard := map[string]map[string][]string{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct {
			Alerts []struct {
				Status              string
				Labels, Annotations map[string]string
			}
		}
		if err := json.NewDecoder(r.Body).Decode(&message); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range message.Alerts {
			name := a.Labels["tenant"]
			if delete(a.Labels, "tenant"); heard[name] == nil {
				heard[name] = map[string][]string{}
			}
			key := fmt.Sprint(a.Labels)
			heard[name][key] = slices.Compact(append(heard[name][key], fmt.Sprint(a.Status, a.Annotations)))
		}
	}))
	t.Cleanup(receiver.Close)
	port, release, err := harness.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	addr, dir := fmt.Sprint("127.0.0.1:", port), t.TempDir()
	config := "route: {receiver: test, group_by: [...], group_wait: 0s, group_interval: 200ms}\nreceivers: [{name: test, webhook_configs: [{url: %q}]}]\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "alertmanager.yml"), fmt.Appendf(nil, config, receiver.URL), 0o600))
	cmd := exec.CommandContext(ctx, "prometheus-alertmanager", "--config.file=alertmanager.yml", "--storage.path=data",
		"--web.listen-address="+addr, "--cluster.listen-address=", "--log.level=error")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // ctx kills it
	return addr, func(tenant string) map[string][]string {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(heard[tenant])
	}
}

// TestRulesGiveWhatPrometheusGives has both evaluate the same rules over the same rows, and alert through one Alertmanager.
// Their instants differ, so it compares the changes of each series and each alert.
func TestRulesGiveWhatPrometheusGives(t *testing.T) {
	alertmanager, told := runAlertmanager(t.Context(), t)
	f := start(t, harness.Config{NodeFlags: []string{"--alertmanager-url", "http://" + alertmanager}}, oneTenant)
	file := ruleFile(t, comparedRules)
	config := "global: {external_labels: {tenant: prometheus}}\nrule_files: [app.yml]\nalerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}\n"
	f.must(os.WriteFile(filepath.Join(filepath.Dir(file), "prometheus.yml"), fmt.Appendf(nil, config, alertmanager), 0o600))
	prometheus := runPrometheus(f, filepath.Dir(file), reserveAddr(f), "--web.enable-remote-write-receiver")
	succeed(t, f.operator("rules", "load", "--tenant", "acme", file))
	f.awaitGroup("acme", f.victim, "an evaluation", evaluated)
	f.must(harness.Await(f.ctx, "Prometheus to find its Alertmanager", 200*time.Millisecond, func(ctx context.Context) error {
		reply, err := f.d.Client.Get(ctx, prometheus, "", "alertmanagers", nil)
		if err == nil && !strings.Contains(string(reply), alertmanager) {
			err = fmt.Errorf("it has %s", reply)
		}
		return err
	}))

	began := time.Now().Add(3 * time.Second)
	var series []prompb.TimeSeries
	for instance, values := range comparedLoad {
		s := prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings("__name__", "load", "instance", instance, "job", "api"), nil)}
		for i, v := range append(values, math.Float64frombits(value.StaleNaN)) {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: began.Add(time.Duration(i) * stage).UnixMilli(), Value: v})
		}
		series = append(series, s)
	}
	for _, base := range []string{prometheus, f.victim.URL} {
		f.must(f.d.Client.WriteSeries(f.ctx, base, "acme", series))
	}
	ended := began.Add(5*stage + 2*time.Second)
	loadgen.Sleep(f.ctx, time.Until(ended.Add(time.Second)))

	// changes lists the values that each recorded series has gone through, with the times that it was absent.
	changes := func(base string) map[string][]string {
		const step = 500
		form := url.Values{
			"query": {`{__name__=~".+:.+|ALERTS"} or label_replace(sgn(ALERTS_FOR_STATE), "of", "state", "", "")`},
			"start": {loadgen.Seconds(began.UnixMilli())}, "end": {loadgen.Seconds(ended.UnixMilli())}, "step": {loadgen.Seconds(step)},
		}
		reply, err := f.d.Client.Get(f.ctx, base, "acme", "query_range", form)
		f.must(err)
		result, err := loadgen.ParseResult(reply)
		f.must(err)
		all := map[string][]string{}
		for _, s := range result {
			var values []string
			for i, at := range s.Times {
				if values = append(values, fmt.Sprint(s.Values[i])); at+step <= ended.UnixMilli() && !slices.Contains(s.Times, at+step) {
					values = append(values, "absent")
				}
			}
			all[fmt.Sprint(s.Labels)] = slices.Compact(values)
		}
		return all
	}
	theirs := changes(prometheus)
	require.Equal(t, []string{"8", "10", "9007", "2", "absent"}, theirs["map[__name__:job:load:sum job:api unit:cores]"])
	require.Equal(t, []string{"1", "absent"}, theirs["map[__name__:ALERTS alertname:Sticky alertstate:firing instance:a:80 job:api]"])
	require.Equal(t, theirs, changes(f.victim.URL))

	want := told("prometheus")
	require.Len(t, want, 4)
	const notes = "map[peers:a:80 b:80  summary:b is at 9k]"
	require.Equal(t, []string{"firing" + notes, "resolved" + notes}, want["map[alertname:High instance:b:80 job:api severity:page]"])
	require.Equal(t, want, told("acme"))
}
