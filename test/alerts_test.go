//go:build integration

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// monitor is a real Prometheus with the manual's configuration and rules, in which a minute lasts a second.
type monitor struct {
	*fixture
	dir, url string
}

func startMonitor(f *fixture, controlAddrs []string) *monitor {
	m := &monitor{fixture: f, dir: f.t.TempDir()}
	read := func(path string) string {
		text, err := os.ReadFile(path)
		f.must(err)
		return string(text)
	}
	secrets := f.Authority()
	token, _, err := secrets.AddToken(creds.Read, "nobody")
	f.must(err)
	m.put("scrape.token", token+"\n")
	m.put("ca.pem", read(filepath.Join(secrets.NodeDir(), creds.CAFile)))
	m.put("alerts.yml", regexp.MustCompile(`\b(\d+)m\b`).ReplaceAllString(read("../deploy/alerts.yml"), "${1}s"))
	m.put("prometheus.yml", strings.Replace(read("../deploy/prometheus.yml"), "scrape_interval: 15s", "scrape_interval: 1s, evaluation_interval: 1s", 1))
	m.discover("nodes.json", harness.URLs(f.Nodes...))
	m.discover("control.json", controlAddrs)
	m.url = runPrometheus(f, m.dir, reserveAddr(f))
	return m
}

func (m *monitor) put(name, text string) {
	m.must(os.WriteFile(filepath.Join(m.dir, name), []byte(text), 0o600))
}

func (m *monitor) discover(file string, addrs []string) {
	text, err := json.Marshal([]map[string]any{{"targets": addrs, "labels": map[string]string{"cluster": "prod"}}})
	m.must(err)
	m.put(file, strings.ReplaceAll(string(text), "https://", ""))
}

// await repeats an action until a query has an answer.
func (m *monitor) await(expr string, meanwhile func(context.Context)) {
	m.t.Helper()
	client := loadgen.NewClient(nil, m.url)
	defer client.Close()
	m.must(harness.Await(m.ctx, expr, 200*time.Millisecond, func(ctx context.Context) error {
		meanwhile(ctx)
		result, err := client.Query(ctx, m.url, "", expr, time.Now().UnixMilli())
		if err == nil && len(result) == 0 {
			err = fmt.Errorf("%s is empty", expr)
		}
		return err
	}))
}

func (m *monitor) awaitAlerts(meanwhile func(context.Context), names ...string) {
	m.t.Helper()
	for _, name := range names {
		m.await(fmt.Sprintf(`ALERTS{alertname="Stemma%s", alertstate="firing", cluster="prod"}`, name), meanwhile)
	}
}

func TestAlertsFireInARealPrometheus(t *testing.T) {
	port, release, err := harness.ReservePorts(3)
	require.NoError(t, err)
	t.Cleanup(release)
	var controlAddrs []string
	f := start(t, harness.Config{TLS: true, Edit: func(c *launch.Cluster) {
		for i := range c.Control {
			controlAddrs = append(controlAddrs, fmt.Sprint("127.0.0.1:", port+i))
			c.Control[i].Command = append(c.Control[i].Command, "--metrics-listen", controlAddrs[i])
		}
	}}, oneTenant)
	m, idle := startMonitor(f, controlAddrs), func(context.Context) {}
	m.await(`sum(up) == 6 and sum(rate(stemma_http_rows_saved_total[5s])) > 0`, func(context.Context) { f.write(1) })

	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.must(f.victim.Start())
	m.awaitAlerts(idle, "NodeLostRows")

	trust, err := creds.ClientTLS(filepath.Join(m.dir, "ca.pem"))
	require.NoError(t, err)
	stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	defer stranger.CloseIdleConnections()
	f.must(f.Control[0].Kill(f.ctx))
	f.must(f.victim.Kill(f.ctx))
	m.awaitAlerts(func(context.Context) {
		resp, err := stranger.Post(f.peers[0].URL+"/api/v1/write", "", nil)
		f.must(err)
		f.must(resp.Body.Close())
	}, "WritesDenied", "NoRowsSaved", "ControlProcessDown", "NodeDown")

	f.must(f.Control[1].Kill(f.ctx))
	m.awaitAlerts(idle, "ControlDown")

	for _, n := range f.peers {
		f.must(n.Kill(f.ctx))
	}
	m.discover("nodes.json", []string{})
	m.await(`absent(up{job="stemma"})`, idle)
	m.awaitAlerts(idle, "Absent")
}
