//go:build known

package test

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestKnownImportsSideBySideWaitForMemory(t *testing.T) {
	const imports, series, rows = 8, 400, 1200
	b := startBudgeted(t, 512)
	var group errgroup.Group
	for k := range imports {
		lines := make([]loadgen.Series, series)
		for i := range lines {
			lines[i] = steady("m", k*series+i, startOfYesterday, 15_000, rows)
		}
		group.Go(func() error { return b.importOnce(b.ctx, "t", lines...) })
	}
	require.NoError(t, group.Wait(), "an import is broken off")
}

func TestKnownOldRowsAreSavedAtTheLimitOfActiveSeries(t *testing.T) {
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("default: {active_series: 1}\n"), 0o600))
	f, now := start(t, harness.Config{NodeFlags: []string{"--limits=" + limits}}, oneTenant), time.Now().UnixMilli()
	const hour = 60 * 60 * 1000
	f.must(f.importAll(f.ctx, steady("live", 0, now, 0, 1)))
	require.ErrorContains(t, f.importAll(f.ctx, steady("history", 0, now-hour, hour, 2)), "active_series")

	exported, err := f.d.Client.Get(f.ctx, f.Nodes[0].URL, "t", "export", url.Values{"match[]": {"history"}})
	f.must(err)
	require.NotEmpty(t, exported, "the old row is refused with the recent one")
}
