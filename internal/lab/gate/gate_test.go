package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func script(name, text string) job {
	return job{name: name, cores: 1, args: []string{"sh", "-c", text}}
}

func run(t *testing.T, jobs ...job) (printed string, err error) {
	cores, err := allowedCores()
	require.NoError(t, err)
	var out strings.Builder
	err = summarize(&out, runAll(t.Context(), jobs, cores, t.TempDir(), io.Discard), 0)
	return out.String(), err
}

func TestEveryJobRunsAndEveryFailureIsShown(t *testing.T) {
	printed, err := run(t,
		script("a/first", `printf -- '--- FAIL: TestOne (1s)\n    too few rows\n'; exit 1`),
		script("a/second", `printf 'ok  \tsome/package\t1s\n'`),
		script("b/killed", `kill -9 $$`),
		job{name: "b/missing", cores: 1, args: []string{"./no-such-program"}},
	)
	require.EqualError(t, err, "3 of 4 jobs, in 0 s:\n    a/first\n        TestOne\n    b/killed\n    b/missing")
	require.Contains(t, printed, "too few rows")
	require.Contains(t, printed, "ok  \tsome/package\t1s\n")
}

func TestAJobThatSkipsATestFails(t *testing.T) {
	j := script("a/suite", `echo '=== RUN   TestOne'; echo PASS`)
	j.mustRun = []string{"TestOne"}
	_, err := run(t, j)
	require.NoError(t, err)

	j.mustRun = append(j.mustRun, "TestTwo")
	printed, err := run(t, j)
	require.Error(t, err)
	require.Contains(t, printed, "TestTwo did not run")
}

func TestNoTwoJobsShareACore(t *testing.T) {
	// Each job makes a directory named for its one core, which fails if another job has that core.
	claim := `core=$(taskset -cp $$ | sed 's/.*: //'); test "$(nproc)" = 1 && mkdir "$core" && sleep 0.05 && rmdir "$core"`
	cores, err := allowedCores()
	require.NoError(t, err)
	dir := t.TempDir()
	var jobs []job
	for i := range 3 * len(cores) {
		j := script(fmt.Sprint("a/", i), claim)
		j.dir = dir
		jobs = append(jobs, j)
	}
	jobs = append(jobs, job{name: "a/wider than the machine", cores: len(cores) + 1, dir: dir, args: []string{"sh", "-c", `test -z "$(ls)"`}})
	_, err = run(t, jobs...)
	require.NoError(t, err)
}

func TestAnUntimedJobYieldsAndTakesNoCore(t *testing.T) {
	allowed, err := allowedCores()
	require.NoError(t, err)
	cores, dir := slices.Repeat(allowed[:1], manyCores), t.TempDir()
	// Neither can end until the other has begun.
	untimed := script("a/untimed", `touch began; until test -e ended; do sleep 0.01; done; chrt -p $$; echo "niceness $(nice)"; exit 1`)
	timed := script("a/timed", `until test -e began; do sleep 0.01; done; touch ended`)
	untimed.dir, untimed.untimed, timed.dir, timed.cores = dir, true, dir, manyCores
	var printed strings.Builder
	err = summarize(&printed, runAll(t.Context(), []job{untimed, timed}, cores, dir, io.Discard), 0)
	require.EqualError(t, err, "1 of 2 jobs, in 0 s:\n    a/untimed")
	require.Contains(t, printed.String(), "SCHED_IDLE")
	require.Regexp(t, `niceness [1-9]`, printed.String())
}

func TestDealingLosesNoTest(t *testing.T) {
	tests := strings.Fields("a b c d e")
	for n := 1; n < 8; n++ {
		hands := deal(tests, n)
		require.ElementsMatch(t, tests, slices.Concat(hands...))
		require.False(t, slices.ContainsFunc(hands, func(hand []string) bool { return len(hand) == 0 }))
	}
}

func TestOnlyUntimedJobsWaitForBusyOnes(t *testing.T) {
	allowed, err := allowedCores()
	require.NoError(t, err)
	cores, dir := slices.Repeat(allowed[:1], manyCores), t.TempDir()
	jobs := []job{
		script("a/untimed", "test -e ended"),
		script("a/timed", "touch began"),
		script("a/busy", "timeout 60 sh -c 'until test -e began; do sleep 0.01; done' && sleep 0.5 && touch ended"),
	}
	jobs[0].untimed, jobs[2].busy = true, true
	for i := range jobs {
		jobs[i].dir = dir
	}
	require.NoError(t, summarize(io.Discard, runAll(t.Context(), jobs, cores, dir, io.Discard), 0))
}

func TestABusyJobStartsFirst(t *testing.T) {
	other, busy := script("a/other", "test -e ended"), script("a/busy", "touch ended")
	busy.busy, busy.dir = true, t.TempDir()
	other.dir, other.cores = busy.dir, math.MaxInt
	_, err := run(t, other, busy)
	require.NoError(t, err)
}

func TestATestNearItsLimitIsNamed(t *testing.T) {
	printed, err := run(t,
		script("a/near", `echo 'x.go:1: TestA/one used 9% of its patience: 22 s'; echo 'x.go:1: TestA/two used 51% of its patience: 122 s'`),
		script("a/far", `echo 'x.go:1: TestB used 50% of its patience: 120 s'`),
	)
	require.NoError(t, err)
	require.Contains(t, printed, "a/near (51% of its patience)\n")
	require.Contains(t, printed, "a/far (50% of its patience)\n")
	require.Contains(t, printed, "warning: in a/near, TestA/two used 51% of its patience: 122 s\n")
	require.NotContains(t, printed, "warning: in a/far")
}
