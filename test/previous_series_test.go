//go:build integration

package test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestKnownCorrectedRowsReachThePreviousReleaseThroughTwoRestores(t *testing.T) {
	known.Fails(t, "restored-corrections-in-0.7.1", "the restore succeeded, and the export lacks the row", func(t *testing.T) {
		const name = "acme"
		previous, first, second := previousRelease(t), t.TempDir(), t.TempDir()
		f := start(t, harness.Config{}, loadgen.Config{})
		f.tsdb(f.peers[0].URL, name, "delete_series", url.Values{"match[]": {"m"}}, http.StatusNoContent)
		row := fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[7],"timestamps":[%d]}`, time.Now().Add(-time.Hour).UnixMilli())
		f.expect(name, f.peers[0], "/api/v1/import", row, http.StatusNoContent)
		succeed(t, f.operator("backup", "create", first))
		other := f.another(3)
		succeed(t, other.operator("restore", first))
		succeed(t, other.operator("backup", "create", second))
		old := f.anotherOf(previous, 3)
		if old.operator("restore", second).Run() == nil {
			exported := old.expect(name, old.peers[0], "/api/v1/export?match[]=m", "", http.StatusOK)
			require.Contains(t, exported, `"values":[7]`, "the restore succeeded, and the export lacks the row")
		}
	})
}
