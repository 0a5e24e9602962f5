package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAlertsAndDashboardNameOnlyRealMetrics(t *testing.T) {
	port, release, err := harness.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	controlAddr := fmt.Sprint("127.0.0.1:", port)
	f := start(t, harness.Config{Edit: func(c *launch.Cluster) {
		c.Control[0].Command = append(c.Control[0].Command, "--metrics-listen="+controlAddr)
	}}, oneTenant)
	f.write(1)

	_, exported := f.call(http.MethodGet, "/metrics", "")
	f.must(harness.Await(f.ctx, "control's metrics", 10*time.Millisecond, func(context.Context) error {
		resp, err := http.Get("http://" + controlAddr + "/metrics")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		exported += string(text)
		return err
	}))
	for _, path := range []string{"../deploy/alerts.yml", "../deploy/grafana-dashboard.json", "../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\bstemma_[a-z_]*[a-z]\b`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(exported), "%s names %s", path, name)
		}
	}
}

func TestDashboardQueriesParseAndKeepToOneCluster(t *testing.T) {
	text, err := os.ReadFile("../deploy/grafana-dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, Interval string }
		}
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expr, err := parser.NewParser(parser.Options{}).ParseExpr(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
			require.NoError(t, err, target.Expr)
			for _, selector := range parser.ExtractSelectors(expr) {
				require.Contains(t, fmt.Sprint(selector), `cluster="$cluster"`, target.Expr)
			}
			if strings.Contains(target.Expr, "$__rate_interval") {
				require.Equal(t, "1m", target.Interval, "Grafana makes the window four times this, so that it has samples at any usual scrape interval")
			}
		}
	}
}

func TestStatusShowsWhenTheCertificateExpires(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	status, err := f.victim.Admin.Status(f.ctx)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().AddDate(5, 0, 0), status.Nodes[0].CertificateExpiry, 72*time.Hour)
	require.Len(t, status.Nodes[0].Authorities, 1)
	require.Contains(t, status.Nodes[0].Authorities[0], "Stemma cluster authority")
}

func TestANodeExportsTheStatusOfTheCluster(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(1)
	version := ask[adminapi.Status](f, "status").Nodes[0].Version
	require.NotEmpty(t, version)
	f.must(f.victim.Kill(f.ctx))
	f.must(harness.Await(f.ctx, "the metrics show the loss", 100*time.Millisecond, func(context.Context) error {
		_, exported := f.call(http.MethodGet, "/metrics", "")
		for _, line := range []string{
			"stemma_cluster_three_copies 0", "stemma_cluster_heal_waits 1", "stemma_cluster_nodes_up 2",
			fmt.Sprintf("stemma_build_info{version=%q} 1", version),
		} {
			if !strings.Contains(exported, "\n"+line+"\n") {
				return fmt.Errorf("no line %q", line)
			}
		}
		return nil
	}))
}
