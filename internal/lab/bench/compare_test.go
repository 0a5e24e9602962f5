package bench

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestTheTableShowsEveryKeptRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "runs.jsonl")
	kept, err := openResults(path, 1)
	require.NoError(t, err)
	add := func(system string, seconds ...float64) {
		for _, s := range seconds {
			require.NoError(t, kept.add(result{Trial: "heal-kill", System: system, Scale: 1, Seconds: 10, Figures: map[string]float64{"heal_seconds": s}}))
		}
	}
	add(ours, 0.9, 0.3, 0.45)
	add("ClickHouse", 0.8, 1)
	add(baseline, 1.5)
	require.NoError(t, kept.add(result{Trial: "heal-kill", System: baseline, Scale: 1, Failure: "no room\nthe logs are here"}))

	// The three runs are there already, so nothing is started.
	var table strings.Builder
	compare := Compare{Scale: 1, Runs: 3, Only: []string{"heal-kill"}, Results: path}
	require.NoError(t, compare.Run(t.Context(), Env{}, &table))
	require.Contains(t, table.String(), "| heal-kill | `heal_seconds` | 0.45 (0.9, 0.3, 0.45) | ClickHouse 0.9 (0.8, 1) | 0.50 | 1.5 (1.5, failed) | 0.30 |\n")
	require.Contains(t, table.String(), "\nheal-kill failed on the baseline: no room\n\n7 runs took 1m0s.\n")
	require.NotContains(t, table.String(), "heal-pause")

	compare.Scale = 0.5
	require.ErrorContains(t, compare.Run(t.Context(), Env{}, io.Discard), "has runs of scale 1, not 0.5")
}

func TestABuildThatExitsFailsItsRunWithItsMessage(t *testing.T) {
	dir := t.TempDir()
	broken := filepath.Join(dir, "stemma")
	require.NoError(t, os.WriteFile(broken, []byte("#!/bin/sh\necho unknown flag >&2\nexit 2\n"), 0o700))
	var table strings.Builder
	env := Env{Cluster: harness.Config{Binary: broken, Dir: dir}, Progress: io.Discard}
	err := Compare{Scale: 0.01, Runs: 1, Only: []string{"flip"}, Baseline: broken}.Run(t.Context(), env, &table)
	require.Regexp(t, `(?s)flip on Stemma: .*unknown flag.*flip on the baseline: .*unknown flag`, err.Error())
	require.Contains(t, table.String(), "| flip | `heal_seconds` | failed |  |  | failed |  |\n")
}

func TestCompareListsItsTrialsForAWrongName(t *testing.T) {
	err := Compare{Scale: 1, Only: []string{"heal"}}.Run(t.Context(), Env{}, io.Discard)
	require.ErrorContains(t, err, "heal-kill, heal-pause")
}
