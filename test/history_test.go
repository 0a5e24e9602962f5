//go:build integration

package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
)

func TestHistoryKeepsEveryPromise(t *testing.T) {
	dir := t.TempDir()
	t.Cleanup(func() { inspectLogs(t, dir) })
	local := history.Local{Cluster: harness.Config{Binary: binary, Dir: dir, Nodes: 5, TLS: true}, Tenants: 8, Timeout: 10 * time.Second, Ships: true}
	load := history.Load{
		Seed: 1, Duration: 3 * time.Minute, Rows: 1500, Queries: 15,
		Record: filepath.Join(dir, "history.jsonl.zst"), Progress: t.Output(),
	}
	require.NoError(t, history.Inflict(t.Context(), local, load))
	report, err := history.Check(history.Events(load.Record), 0.6)
	require.NoError(t, err)
	report.Print(t.Output())
	require.NoError(t, report.Err())
	require.Positive(t, report.Heals.Shipped, "no log was shipped")
}
