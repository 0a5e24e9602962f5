package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestACommandRelabelsAndLimitsOnEveryNode(t *testing.T) {
	const path, export = "/api/v1/import", `/api/v1/export?match[]={__name__=~".%2B"}`
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	rules := filepath.Join(t.TempDir(), "rules.yml")
	f.must(os.WriteFile(rules, []byte("\ufeff- source_labels: [__name__]\r\n  regex: old_(.*)\r\n  target_label: __name__\r\n"), 0o600))
	refuse(t, f.operator("tenants", "limits", "acme", "--drop-series", "{}"), "--drop-series")
	listed := succeed(t, f.operator("tenants", "limits", "acme", "--drop-series", `flood{i!="",j=""}`, "--drop-labels", "pod, uid",
		"--metric-relabel-configs", rules, "--max-global-series-per-metric", "3", "--query-series", "100"))
	require.Contains(t, listed, `acme has drop_labels: ["pod","uid"]`)

	first := line(`"__name__":"old_up","pod":"a"`, 1)
	rival := strings.NewReplacer("old_up", "up", `"pod":"a"`, `"pod":"b"`, "[1]", "[2]").Replace(first) // at the same time
	f.expect("acme", f.Nodes[0], path, first, http.StatusNoContent)
	for _, n := range f.Nodes {
		f.expect("acme", n, path, numbered("flood", 50), http.StatusNoContent)
		f.expect("acme", n, path, rival, http.StatusBadRequest, "merged_series")
		f.expect("acme", n, path, numbered("wide", 5), http.StatusBadRequest, "saved 3 rows", "max_global_series_per_metric=3")
		f.expect("acme", n, "/api/v1/status/limits", "", http.StatusOK, `"query_series":100`, `"drop_labels":["pod","uid"]`)
		f.expect("other", n, path, numbered("flood", 50), http.StatusNoContent)
		dropped, err := n.Counter(f.ctx, "stemma_http_rows_dropped_total")
		f.must(err)
		require.InDelta(t, 50, dropped, 0)
	}
	stored := f.expect("acme", f.Nodes[1], export, "", http.StatusOK, `{"__name__":"up"},"values":[1]`)
	require.NotContains(t, stored, "flood")

	succeed(t, f.operator("tenants", "limits", "acme", "--drop-series", "default", "--query-series", "1"))
	f.expect("acme", f.Nodes[2], path, numbered("flood", 2), http.StatusNoContent)
	for _, n := range f.Nodes {
		f.expect("acme", n, "/api/v1/query?query=flood", "", http.StatusUnprocessableEntity, "1 series")
	}
}
