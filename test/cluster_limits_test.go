package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// numbered returns import lines for so many series of a metric.
func numbered(metric string, count int) string {
	var lines strings.Builder
	for i := range count {
		lines.WriteString(line(fmt.Sprintf(`"__name__":%q,"i":"%d"`, metric, i), 1))
	}
	return lines.String()
}

// expect is as, for a reply that must have a status and some phrases.
func (f *fixture) expect(name string, n *harness.Node, path, body string, status int, phrases ...string) string {
	f.t.Helper()
	got, text := f.as(name, n, path, body)
	require.Equal(f.t, status, got, text)
	for _, phrase := range phrases {
		require.Contains(f.t, text, phrase)
	}
	return text
}

func TestLimitsHoldOnEveryNodeAndSurviveARestartAndARestore(t *testing.T) {
	const path = "/api/v1/import"
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	succeed(t, f.operator("tenants", "limits", "--defaults", "--active-series", "1e1"))
	require.Regexp(t, `free +none +default`, succeed(t, f.operator("tenants", "limits", "free", "--active-series", "none")))
	refuse(t, f.operator("tenants", "limits", "--active-series", "5"), "--defaults")
	refuse(t, f.operator("tenants", "limits", "acme", "--active-series", "5,000"), "not a plain whole number")

	f.expect("acme", f.Nodes[0], path, numbered("steady", 6), http.StatusNoContent)
	f.expect("acme", f.Nodes[1], path, numbered("flood", 6), http.StatusBadRequest, "saved 4 rows", "active_series=10", "steady (6), flood (4)")
	check := func(nodes []*harness.Node) {
		for _, n := range nodes {
			f.expect("acme", n, path, numbered("more", 20), http.StatusBadRequest, "saved 0 rows")
			f.expect("acme", n, path, numbered("steady", 6), http.StatusNoContent)
			f.expect("acme", n, "/api/v1/status/limits", "", http.StatusOK, `"data":{"active_series":10,`, `{"metric":"steady","series":6}`)
			f.expect("free", n, path, numbered("more", 20), http.StatusNoContent)
			f.expect("free", n, "/api/v1/status/limits", "", http.StatusOK, `"data":{"active_series":null,`)
		}
	}
	check(f.Nodes)
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Kill(f.ctx) }))
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Run(f.ctx) }))
	f.converge()
	check(f.Nodes)

	backup := t.TempDir()
	succeed(t, f.operator("backup", "create", backup))
	other, err := harness.Start(f.ctx, harness.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3})
	f.must(err)
	defer other.Close()
	succeed(t, stemma(f.ctx, "restore", backup, "--addr", other.Nodes[0].URL))
	require.Regexp(t, `(?s)\[defaults\] +10 .*free +none`, succeed(t, stemma(f.ctx, "tenants", "limits", "--addr", other.Nodes[0].URL)))

	succeed(t, f.operator("tenants", "limits", "free", "--active-series", "default"))
	f.expect("free", f.Nodes[2], path, numbered("more", 21), http.StatusBadRequest, "saved 20 rows")
	require.NotRegexp(t, `(?m)^\. `, succeed(t, f.operator("tenants")), "the settings are no tenant")
	succeed(t, f.operator("verify"))
}

func TestACapHoldsWhicheverNodeIsFrozen(t *testing.T) {
	const path = "/api/v1/import"
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	succeed(t, f.operator("tenants", "limits", "acme", "--active-series", "10"))
	f.expect("acme", f.Nodes[0], path, numbered("steady", 10), http.StatusNoContent)
	for _, frozen := range f.Nodes {
		f.must(frozen.Pause())
		for _, n := range f.Without(frozen) {
			f.expect("acme", n, path, numbered("flood", 20)+numbered("steady", 10), http.StatusBadRequest, "saved 10 rows", "steady (10)")
		}
		f.must(frozen.Resume())
		f.converge()
	}
}

func TestARateCountsThroughAllNodesTogether(t *testing.T) {
	const rate, burst, each = 1000, 500, 100
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	succeed(t, f.operator("tenants", "limits", "acme", "--rows-per-second", fmt.Sprint(rate), "--burst-rows", fmt.Sprint(burst)))
	began, saved := time.Now(), 0
	for i := 0; time.Since(began) < 2*time.Second; i++ {
		status, text := push(f, f.Nodes[i%3].URL, "acme", "up", each)
		if status == http.StatusNoContent {
			saved += each
			continue
		}
		require.Equal(t, http.StatusTooManyRequests, status, text)
		require.Contains(t, text, "rows_per_second=1000 across the cluster")
	}
	require.Positive(t, saved)
	require.LessOrEqual(t, float64(saved), burst+each+rate*time.Since(began).Seconds())
}

// push sends a row for each of so many series of a metric, by remote write. The status is 0 if there was no reply.
func push(f *fixture, url, name, metric string, count int) (status int, text string) {
	series := make([]prompb.TimeSeries, count)
	for i := range series {
		series[i] = seriesAt(time.Now().UnixMilli(), prompb.Label{Name: "i", Value: fmt.Sprint(i)})
		series[i].Labels[0].Value = metric
	}
	body, _ := io.ReadAll(remoteWrite(f.t, series...)) // from memory
	err := f.d.Client.Write(f.ctx, url, name, body)
	if refusal, ok := errors.AsType[*loadgen.StatusError](err); ok {
		return refusal.Code, refusal.Error()
	} else if err != nil {
		return 0, err.Error()
	}
	return http.StatusNoContent, ""
}
