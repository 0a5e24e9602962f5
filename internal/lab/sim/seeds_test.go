package sim_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seedCount = flag.Int("seeds", steadySeeds, "how many seeds to run")
	trace     = flag.Bool("story", false, "print the faults, requests and logs of each run")
	packets   = flag.Bool("packets", false, "with -story, print every message too")
	overdue   = flag.Duration("overdue", time.Minute, "name each seed that is still running after this long")
)

const (
	// steadySeeds is enough that the shares served vary by only a few points when a change redraws the faults.
	steadySeeds = 200
	// shortSeeds is how many run under -short.
	shortSeeds = 20
	// The promise allows a heal ten minutes, but in 500 seeds the slowest took 34 s, and the mean seed's slowest 4.4 s.
	slowHeal, slowMeanHeal = 2 * time.Minute, 10 * time.Second
	// slowRun is the real time past which a seed is worth a look, since something may be spinning.
	slowRun = 10 * time.Second
)

func TestMain(m *testing.M) {
	// A run keeps little and makes much garbage.
	debug.SetGCPercent(800)
	if flag.Parse(); testing.Short() {
		tellings, *seedCount = 1, min(*seedCount, shortSeeds)
	}
	m.Run()
}

func options() sim.Options {
	if !*trace {
		return sim.Options{}
	}
	return sim.Options{Trace: os.Stdout, Packets: *packets}
}

// processors has a place for each seed that is running, in whichever test.
var processors = make(chan struct{}, runtime.GOMAXPROCS(0))

// runSeeds runs so many seeds, and returns what happened in each. It makes the test parallel, but starts them
// at once, the heaviest first. A few take a hundred times as long as most, and so should run beside all the rest.
func runSeeds(t *testing.T, count int, run func(uint64, sim.Options) (sim.Stats, error)) []sim.Stats {
	t.Helper()
	runs := make([]sim.Stats, count)
	one := func(i int) {
		seed, began := *firstSeed+uint64(i), time.Now()
		// Printed at once, since the test's own log is lost if the run is killed.
		alarm := time.AfterFunc(*overdue, func() { fmt.Printf("%s: seed %d is still running after %v\n", t.Name(), seed, *overdue) })
		defer alarm.Stop()
		stats, err := run(seed, options())
		if took := time.Since(began); took > slowRun {
			t.Logf("seed %d took %v for %d steps and %v", seed, took, stats.Steps, stats.Elapsed)
		}
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		runs[i] = stats
	}
	order := make([]int, count)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(sim.Weight(*firstSeed+uint64(b)), sim.Weight(*firstSeed+uint64(a)))
	})
	var all sync.WaitGroup
	all.Go(func() {
		for _, i := range order {
			processors <- struct{}{}
			all.Go(func() {
				defer func() { <-processors }()
				one(i)
			})
		}
	})
	t.Parallel()
	all.Wait()
	return runs
}

// explore runs so many seeds of sim.Explore.
func explore(t *testing.T, count int, tweaks ...func(*sim.Settings)) []sim.Stats {
	t.Helper()
	return runSeeds(t, count, func(seed uint64, opts sim.Options) (sim.Stats, error) { return sim.Explore(seed, opts, tweaks...) })
}

func TestSeeds(t *testing.T) {
	runs := explore(t, *seedCount)
	requireService(t, runs)
	shipping := len(slices.DeleteFunc(slices.Clone(runs), func(run sim.Stats) bool { return run.Events[sim.ParcelAsked] == 0 }))
	t.Logf("%d of %d seeds shipped a log", shipping, len(runs))
	if len(runs) >= steadySeeds {
		require.Greater(t, shipping, len(runs)/5)
	}
	if len(runs) > steadySeeds { // so that a longer run checks all that the usual one does
		requireService(t, runs[:steadySeeds])
	}
}

// TestSeeds relays every tenant that has split. By default, a tenant of a few shards is written directly.
func TestDefaultSpans(t *testing.T) {
	requireService(t, explore(t, *seedCount, func(s *sim.Settings) { s.Tuning.SpanShards = 0 }))
}

// requireService requires that the runs served most requests and healed quickly.
// Refusing everything for nine minutes would keep every other promise.
func requireService(t *testing.T, runs []sim.Stats) {
	t.Helper()
	// These are of the mean seed, which one long storm cannot sway.
	var writes, queries, owedWrites, owedQueries float64
	var heal time.Duration
	var total sim.Stats
	for i, run := range runs {
		total.Add(run)
		writes += run.Writes.Fraction() / float64(len(runs))
		queries += run.Queries.Fraction() / float64(len(runs))
		owedWrites += run.Writes.Owed.Fraction() / float64(len(runs))
		owedQueries += run.Queries.Owed.Fraction() / float64(len(runs))
		heal += run.SlowestHeal / time.Duration(len(runs))
		if run.SlowestHeal > slowHeal {
			t.Errorf("seed %d: a heal took %v, which is over %v", *firstSeed+uint64(i), run.SlowestHeal, slowHeal)
		}
	}
	t.Log(total)
	t.Logf("the mean of %d seeds served %.1f%% of writes and %.1f%% of queries, and its slowest heal took %v",
		len(runs), 100*writes, 100*queries, heal.Round(time.Millisecond))
	t.Logf("of the requests that were owed, the mean seed served %.1f%% and %.1f%%, and all together %.1f%% and %.1f%%",
		100*owedWrites, 100*owedQueries, 100*total.Writes.Owed.Fraction(), 100*total.Queries.Owed.Fraction())
	if len(runs) >= steadySeeds {
		require.Greater(t, total.Writes.Fraction(), 0.7)
		require.Greater(t, total.Queries.Fraction(), 0.6)
		require.Greater(t, writes, 0.8)
		require.Greater(t, queries, 0.75)
		require.Less(t, heal, slowMeanHeal)
	}
	// Among fewer, one long storm that forbids service can have a third of all requests. So their pool has only the owed ones, and higher floors.
	if len(runs) >= shortSeeds {
		require.Greater(t, total.Writes.Owed.Fraction(), 0.8)
		require.Greater(t, total.Queries.Owed.Fraction(), 0.75)
		require.Greater(t, owedWrites, 0.8)
		require.Greater(t, owedQueries, 0.75)
		require.Greater(t, writes, 0.7)
		require.Greater(t, queries, 0.6)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for i := range uint64(max(*seedCount/25, 1)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			quiet, _ := sim.Explore(seed, sim.Options{})
			traced, _ := sim.Explore(seed, sim.Options{Trace: io.Discard, Packets: true})
			require.Equal(t, quiet, traced)
		})
	}
}
