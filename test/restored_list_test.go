//go:build integration

package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Every node has just read the limits when each restore begins, and would not look again by itself for seconds.
func TestARestoredListIsInForceAtOnce(t *testing.T) {
	const path = "/api/v1/import"
	f, place := start(t, harness.Config{}, loadgen.Config{}), t.TempDir()
	other := f.another(3)
	f.expect("acme", f.peers[0], path, numbered("m", 1), http.StatusNoContent)
	for _, metric := range []string{"leak", "spill", "drip"} {
		succeed(t, f.operator("tenants", "limits", "acme", "--drop-series", metric))
		succeed(t, f.operator("backup", "create", place))
		succeed(t, other.operator("tenants", "limits", "bystander", "--drop-series", metric))
		succeed(t, other.operator("restore", place))
		for _, n := range other.Nodes {
			other.expect("acme", n, path, numbered(metric, 1), http.StatusNoContent)
		}
		stored := other.expect("acme", other.peers[0], "/api/v1/export?match[]="+metric, "", http.StatusOK)
		require.NotContains(t, stored, metric, "a row that the list drops was stored")
	}
}
