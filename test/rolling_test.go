//go:build integration

package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

func TestARollingUpgradeFailsNoRequest(t *testing.T) {
	testRolling(t, harness.Config{TLS: true}, history.Rollout{Previous: previousRelease(t)})
}

func TestARollingUpgradeSurvivesKillsAndTheLossOfControl(t *testing.T) {
	testRolling(t, harness.Config{}, history.Rollout{Previous: previousRelease(t), Rough: true})
}

func TestARollingUpgradeOnS3SurvivesKillsAndTheLossOfControl(t *testing.T) {
	testRolling(t, harness.Config{Bucket: s3test.Start(t)}, history.Rollout{Previous: previousRelease(t), Rough: true})
}

// testRolling takes a cluster of the last release forward, back, forward and through the finish.
func testRolling(t *testing.T, cfg harness.Config, plan history.Rollout) {
	cfg.Binary, cfg.Dir, cfg.Nodes = binary, t.TempDir(), 4
	t.Cleanup(func() { inspectLogs(t, cfg.Dir) })
	local := history.Local{Cluster: cfg, Tenants: 6, Timeout: time.Minute}
	load := history.Load{
		Seed: 1, Rows: 2500, Queries: 15, Backfill: 0.2, Record: filepath.Join(cfg.Dir, "history.jsonl.zst"), Progress: t.Output(),
	}
	require.NoError(t, history.Roll(t.Context(), local, load, plan))
	report, err := history.Check(history.Events(load.Record), 0.6)
	require.NoError(t, err)
	report.Print(t.Output())
	require.NoError(t, report.Err())
	require.Equal(t, report.Tolerated.Sent, report.Tolerated.Served, "requests through running nodes failed")
}
