package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestATenantsLimitsSpareItsAlertsAndAreNoRefusalsOfTheCluster(t *testing.T) {
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("tenants: {acme: {rows_per_second: 1, burst_rows: 1, labels_per_series: 2}}\n"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits", limits}}, oneTenant)
	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, `
name: g
interval: 1s
rules:
  - {alert: Wide, expr: vector(1), labels: {a: a, b: b}}
  - {record: one, expr: vector(1)}
  - {record: two, expr: vector(2)}
  - {record: three, expr: vector(3)}
`)))
	g := f.awaitGroup("acme", f.victim, "the rate to refuse a recording", func(g rulesapi.Group) bool {
		return strings.Contains(g.Rules[1].LastError, "rows_per_second")
	})
	require.Empty(t, g.Rules[0].LastError)
	state, err := f.d.Client.Query(f.ctx, f.victim.URL, "acme", `{alertname="Wide"}`, time.Now().UnixMilli())
	f.must(err)
	require.Len(t, state, 2)
	evaluator := f.Nodes[slices.IndexFunc(f.Nodes, func(n *harness.Node) bool { return n.ID == g.Evaluator })]
	failed, err := evaluator.Counter(f.ctx, "stemma_ruler_evaluations_failed_total")
	f.must(err)
	require.Positive(t, failed)
}

func TestARecordingDoesNotReadOneThatALimitHasCutShort(t *testing.T) {
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("tenants: {acme: {query_samples: 50, max_global_series_per_metric: 1}}\n"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits", limits}}, oneTenant)
	succeed(t, f.operator("rules", "load", "--tenant", "acme", ruleFile(t, `
name: g
interval: 1s
rules:
  - {record: large, expr: 'count_over_time(vector(1)[10m:1s])'}
  - {record: of_large, expr: large or vector(0)}
  - {record: wide, expr: 'count_values("second", vector(time()))'}
  - {record: of_wide, expr: count(wide)}
  - {alert: Wide, expr: wide}
  - {alert: Few, expr: count(wide) < 2}
`)))
	g := f.awaitGroup("acme", f.victim, "the readers to wait", func(g rulesapi.Group) bool {
		return strings.Contains(g.Rules[1].LastError, `reads the rule "large"`) && strings.Contains(g.Rules[3].LastError, `reads the rule "wide"`) &&
			strings.Contains(g.Rules[5].LastError, `reads the rule "wide"`)
	})
	require.Empty(t, g.Rules[4].LastError)
}
