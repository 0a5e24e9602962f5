package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Every row is of a new series, and their labels alone are more than a node's budget.
func TestAFloodOfNewSeriesStaysWithinTheMemoryBudget(t *testing.T) {
	const budget = 256 << 20
	f := start(t, harness.Config{NodeFlags: []string{fmt.Sprint("--memory-bytes=", budget)}}, loadgen.Config{Series: 30_000, Lifetime: 1})
	f.must(f.d.Advance(f.ctx, 32, loadgen.Plan{}))
	for _, n := range f.Nodes {
		peak := harness.UsageOf(n.Pid()).PeakBytes
		t.Logf("%s peaked at %d MiB", n.ID, peak>>20)
		if !race {
			require.Less(t, peak, int64(budget))
		}
	}
	f.must(f.Check(f.ctx, f.d))
}
