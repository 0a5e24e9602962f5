//go:build integration

package test

import (
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// The second cluster gets a corrected row by a restore, and has deleted no series itself.
func TestCorrectedRowsNeverReachThePreviousRelease(t *testing.T) {
	const name = "acme"
	previous, first, second := previousRelease(t), t.TempDir(), t.TempDir()
	f := start(t, harness.Config{}, loadgen.Config{})
	f.tsdb(f.peers[0].URL, name, "delete_series", url.Values{"match[]": {"m"}}, http.StatusNoContent)
	row := fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[7],"timestamps":[%d]}`, time.Now().Add(-time.Hour).UnixMilli())
	f.expect(name, f.peers[0], "/api/v1/import", row, http.StatusNoContent)
	succeed(t, f.operator("backup", "create", first))
	other := f.another(3)
	succeed(t, other.operator("restore", first))
	require.Contains(t, other.expect(name, other.peers[0], "/api/v1/export?match[]=m", "", http.StatusOK), `"values":[7]`)
	succeed(t, other.operator("backup", "create", second))

	old := f.anotherOf(previous, 3)
	for want, command := range map[string]*exec.Cmd{
		"a later release wrote it": exec.CommandContext(f.ctx, previous, "restore", second, "--addr", old.peers[0].URL),
		"has finished its upgrade": exec.CommandContext(f.ctx, previous, "backup", "create", t.TempDir(), "--addr", other.peers[0].URL),
		"version 8":                old.operator("restore", second),
	} {
		out, err := command.CombinedOutput()
		require.Error(t, err, want)
		require.Contains(t, string(out), want)
	}
}
