//go:build integration

package test

import (
	"fmt"
	"html"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestPromtoolAcceptsTheAlertRules(t *testing.T) {
	succeed(t, exec.CommandContext(t.Context(), "promtool", "check", "rules", "../deploy/alerts.yml"))
	succeed(t, exec.CommandContext(t.Context(), "promtool", "test", "rules", "../deploy/alerts_test.yml"))
}

// TestStatusPageOfARealCluster loses rows whose labels look like HTML, and accepts
// the loss with a reason that does too. internal/node/admin tests the page in depth.
func TestStatusPageOfARealCluster(t *testing.T) {
	const markup = `<img class=injected src=x onerror=alert(1)></td><script>alert(2)</script>`
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
	for _, age := range []time.Duration{0, 48 * time.Hour} {
		line := fmt.Sprintf(`{"metric":{"__name__":"up","job":%q},"values":[1],"timestamps":[%d]}`, markup, time.Now().Add(-age).UnixMilli())
		code, reply := f.call(http.MethodPost, "/api/v1/import", line)
		require.Equal(t, http.StatusNoContent, code, reply)
	}
	f.loseEverything()
	holes := f.datedHoles()
	succeed(t, f.operator("holes", "accept", holes[1].ID, "--reason", markup))

	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(),
		"--virtual-time-budget=1500", "--dump-dom", f.victim.URL + "/#node=n0&part=" + holes[0].Parts[0].String(),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	page := succeed(t, exec.CommandContext(f.ctx, "chromium", args...))
	for _, text := range []string{"Rows are missing", "Zone c", "stemma holes accept " + holes[0].ID, "parts on n0", `class="part lost subject"`, html.EscapeString(markup)} {
		require.Contains(t, page, text)
	}
	require.NotContains(t, page, `class="injected"`)
}
