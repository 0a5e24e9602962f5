//go:build integration

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// Each service is down throughout, and its recorded series changes at every second.
const serviceGroup = `
  - name: s%[1]d
    interval: %[2]ds
    rules:
      - {alert: Down, expr: 'up{service="%[1]d"} == 0', for: 2s, annotations: {text: 'service %[1]d is at {{ $value }}'}}
      - {record: second, expr: 'count_values by (service) ("of", up{service="%[1]d"} + scalar(floor(vector(time()))) %% 3)'}`

// awaitGroupOn waits until a node evaluates one of acme's groups.
func (f *fixture) awaitGroupOn(n *harness.Node) {
	f.must(harness.Await(f.ctx, n.ID+" to evaluate", time.Second, func(ctx context.Context) error {
		state, err := rulesapi.Client{Node: f.victim.Admin, Tenant: "acme"}.State(ctx)
		if err == nil && !slices.ContainsFunc(state.Data.Groups, func(g rulesapi.Group) bool { return g.Evaluator == n.ID && evaluated(g) }) {
			err = errors.New("it has no group")
		}
		return err
	}))
}

// island is the zone that these tests cut off.
const island = "a"

// inOwnNetwork reports whether a test may cut off the island. That needs root and a network of its own, and so another process, after which the test is done.
func inOwnNetwork(t *testing.T) (cuts, done bool) {
	const rerun = "STEMMA_TEST_RERUN"
	if os.Getenv(rerun) != "" {
		require.NoError(t, harness.EnterPrivateNetwork())
		return true, false
	}
	if exec.Command("unshare", "--net", "nft", "list", "tables").Run() != nil {
		return false, false
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), rerun+"=1")
	output, err := again.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return false, true
}

func TestGroupsThatShareNamesStayRightInAlertmanagerThroughFaults(t *testing.T) {
	const services = 60
	cuts, done := inOwnNetwork(t)
	if done {
		return
	}
	alertmanager, told := runAlertmanager(t.Context(), t)
	limits := filepath.Join(t.TempDir(), "limits.yml") // the alerts have too many labels
	require.NoError(t, os.WriteFile(limits, fmt.Appendf(nil, "tenants: {acme: {labels_per_series: 3, active_series: %d}}\n", 4*services), 0o600))
	f := start(t, harness.Config{Edit: harness.Island(island), NodeFlags: []string{"--alertmanager-url", "http://" + alertmanager, "--limits", limits}}, oneTenant)
	var (
		file   strings.Builder
		series []prompb.TimeSeries
	)
	for i := range services {
		fmt.Fprintf(&file, serviceGroup, i, 2+i%2*2)
		s := prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings("__name__", "up", "service", fmt.Sprint(i)), nil)}
		for minute := range int64(10) {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: time.Now().UnixMilli() + (minute-1)*60_000})
		}
		series = append(series, s)
	}
	f.must(f.d.Client.WriteSeries(f.ctx, f.victim.URL, "acme", series))
	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, "groups:"+file.String())))

	// starts returns those of the alerts, once all fire and every rule has worked since the call.
	starts := func() (starts []string) {
		called := time.Now()
		f.must(harness.Await(f.ctx, "every alert to fire", time.Second, func(ctx context.Context) error {
			state, err := rulesapi.Client{Node: f.victim.Admin, Tenant: "acme"}.State(ctx)
			if starts = nil; err != nil {
				return err
			}
			for _, g := range state.Data.Groups {
				if g.LastEvaluation.After(called) && g.Rules[0].Health == "ok" && len(g.Rules[0].Alerts) == 1 {
					starts = append(starts, fmt.Sprint(g.Rules[0].Alerts[0].ActiveAt))
				}
			}
			if len(starts) < services || len(told("acme")) < services {
				return fmt.Errorf("%d are active, and Alertmanager has %d", len(starts), len(told("acme")))
			}
			return nil
		}))
		return starts
	}
	before := starts()
	f.must(f.peers[0].Kill(f.ctx))
	require.Equal(t, before, starts())
	f.must(f.peers[0].Start())
	f.converge()
	f.must(f.peers[1].Pause())
	require.Equal(t, before, starts())
	f.must(f.peers[1].Resume())
	f.converge()
	require.Equal(t, before, starts())
	if cuts {
		f.awaitGroupOn(f.peers[0])
		reconnect, err := f.CutOff(f.ctx, island)
		f.must(err)
		require.Equal(t, before, starts())
		f.must(reconnect())
		f.converge()
		require.Equal(t, before, starts())
	}

	for i := range services {
		want := []string{fmt.Sprintf("firingmap[text:service %d is at 0]", i)}
		require.Equal(t, want, told("acme")[fmt.Sprintf("map[alertname:Down service:%d]", i)])
	}
	recorded, err := f.d.Client.Query(f.ctx, f.victim.URL, "acme", "second[10m]", time.Now().UnixMilli())
	f.must(err)
	require.Len(t, recorded, 3*services)
	for _, s := range recorded {
		for _, at := range s.Times {
			require.Equal(t, fmt.Sprint(at/1000%3), s.Labels["of"], "%v at %d", s.Labels, at)
		}
	}
	most, err := f.d.Client.Query(f.ctx, f.victim.URL, "acme", `max(max_over_time(count by (service) (second)[10m:1s]))`, time.Now().UnixMilli())
	f.must(err)
	require.Equal(t, []float64{1}, most[0].Values)
}
