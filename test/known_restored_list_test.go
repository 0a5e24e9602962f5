//go:build integration

package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// It passes if every node happens to look at the limits as the restore ends.
func TestKnownARestoredListIsInForceAtOnce(t *testing.T) {
	known.MayFail(t, "restored-list-is-not-in-force", "a row that the list drops was stored", func(t *testing.T) {
		const path = "/api/v1/import"
		f, place := start(t, harness.Config{}, loadgen.Config{}), t.TempDir()
		f.expect("acme", f.peers[0], path, numbered("m", 1), http.StatusNoContent)
		succeed(t, f.operator("tenants", "limits", "acme", "--drop-series", "leak"))
		succeed(t, f.operator("backup", "create", place))
		other := f.another(3)
		succeed(t, other.operator("restore", place))
		for _, n := range other.Nodes {
			other.expect("acme", n, path, numbered("leak", 1), http.StatusNoContent)
		}
		stored := other.expect("acme", other.peers[0], "/api/v1/export?match[]=leak", "", http.StatusOK)
		require.NotContains(t, stored, "leak", "a row that the list drops was stored")
	})
}
