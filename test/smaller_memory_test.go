package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestARestartWithLessMemoryReplaysWithinIt(t *testing.T) {
	// The labels in the log alone take more than the budget, and the second step needs those of the first.
	const budget, series = 256 << 20, 800_000
	if race {
		t.Skip("the race detector multiplies memory")
	}
	f := start(t, harness.Config{NodeFlags: []string{"--memory-bytes=4GiB"}}, loadgen.Config{Series: series})
	f.must(f.d.Advance(f.ctx, 2, loadgen.Plan{}))
	f.saveUsage()
	f.converge()
	f.must(f.victim.Kill(f.ctx))
	f.victim.Command = append(f.victim.Command, fmt.Sprint("--memory-bytes=", budget))
	f.must(f.victim.Run(f.ctx))
	f.must(f.victim.Admin.Flush(f.ctx))

	peak := harness.UsageOf(f.victim.Pid()).PeakBytes
	t.Logf("peaked at %d MiB", peak>>20)
	require.Less(t, peak, int64(budget))
	require.Zero(t, f.victim.In(f.converge()).RepairBytesIn, "every row came from its own log")
	var rows int64
	for _, p := range f.parts(f.victim) {
		rows += p.Rows
	}
	require.GreaterOrEqual(t, rows, int64(2*series)) // a hedged write is there twice until a merge
}

func TestMergesOnManyCoresStayWithinASmallBudget(t *testing.T) {
	// Replay leaves many small parts, whose merges begin while it still runs.
	const budget = 256 << 20
	if race {
		t.Skip("the race detector multiplies memory")
	}
	f := start(t, harness.Config{NodeFlags: []string{"--memory-bytes=4GiB"}}, loadgen.Config{Series: 800_000})
	f.must(f.d.Advance(f.ctx, 2, loadgen.Plan{}))
	f.converge()
	f.must(f.victim.Kill(f.ctx))
	f.victim.Command = append(f.victim.Command, fmt.Sprint("--memory-bytes=", budget), "--cores=32", "--compact-interval=1s")
	f.must(f.victim.Run(f.ctx))
	f.settle(f.victim)

	peak := harness.UsageOf(f.victim.Pid()).PeakBytes
	t.Logf("peaked at %d MiB", peak>>20)
	require.Less(t, peak, int64(budget))
}
