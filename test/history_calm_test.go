package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
)

// The checker's load must reach the code that it is meant to check.
func TestHistorySendsEveryProtocolAndHasReplicasEvaluate(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4}, oneTenant)
	target := history.Target{URLs: harness.URLs(f.Nodes...), Tenants: history.Tenants(40), Timeout: time.Minute}
	load := history.Load{
		Seed: 1, Duration: 3 * time.Second, Rows: 10_000, Queries: 100,
		Record: filepath.Join(t.TempDir(), "history.jsonl.zst"), Progress: t.Output(),
	}
	f.must(history.Observe(f.ctx, target, load))
	report, err := history.Check(history.Events(load.Record), 0)
	f.must(err)
	report.Print(t.Output())
	f.must(report.Err())
	require.Len(t, report.SavedBy, 8, "four protocols, each with floats and with histograms")

	var evaluated float64
	for _, n := range f.Nodes {
		pages, err := n.Counter(f.ctx, "stemma_query_rolled_pages_total")
		f.must(err)
		evaluated += pages
	}
	require.Positive(t, evaluated)
}
