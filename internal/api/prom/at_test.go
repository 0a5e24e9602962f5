package prom

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// The subquery begins at the graph's second step, so no run is shorter than two. Its points take over half of the memory.
func TestTheShortestRunOfStepsMayTakeAllTheMemory(t *testing.T) {
	f := newFixture(t, querytest.Options{}, Config{MemoryBytes: 8 << 20})
	f.grid(100, 2)
	f.answers("query_range?lookback_delta=1d&start=100&end=2900&step=1&query="+
		"count(m and present_over_time((m - m @ start())[2800s:1s] @ end()))", `[2900,"100"]`)
}

// askSmallAndLarge returns the answers to one graph from a node that needs stretches, and from one that does not.
func askSmallAndLarge(t *testing.T, step, query string) (small, large string) {
	whole := newFixture(t, querytest.Options{}, Config{})
	whole.grid(100, 2)
	whole.Write(minutely(labels.FromStrings("__name__", "load"), 1, 2, 4, 8))
	short := newFixture(t, querytest.Options{}, Config{MemoryBytes: 8 << 20})
	short.api.cfg.Reader = whole.api.cfg.Reader
	graph := "query_range?lookback_delta=1d&start=60&end=180&step=" + step + "&query=" + query
	_, large = whole.ask(graph)
	status, small := short.ask(graph)
	require.Equal(t, http.StatusOK, status, small)
	return small, large
}

func TestASubqueryWhoseOwnAtIsAtTheFirstStepMisplacesNothing(t *testing.T) {
	small, large := askSmallAndLarge(t, "0.02", "sum(m * 0 + scalar(max_over_time((load @ 120)[1m:1m] @ start())))")
	require.Contains(t, large, `[180,"400"]`)
	require.Equal(t, large, small)
}

// The subquery begins at the graph's first step, where the engine misplaces the inner @.
func TestKnownAGraphThatBeginsWhereAnAtIsMisplacedIsTheSameInStretches(t *testing.T) {
	known.Fails(t, "at-first-step-mixed", "the answers differ", func(t *testing.T) {
		small, large := askSmallAndLarge(t, "0.1", "sum(m * 0 + scalar(max_over_time((load @ 60)[130s:1m] @ end())))")
		if small != large {
			t.Error("the answers differ")
		}
	})
}

// The engine would misplace the inner @ if it began at any step from 200 s on.
func TestKnownAGraphWithAnAtInNestedSubqueriesIsEvaluatedInStretches(t *testing.T) {
	known.Fails(t, "at-nested-refused", "8.0 MiB in memory", func(t *testing.T) {
		f := newFixture(t, querytest.Options{}, Config{MemoryBytes: 8 << 20})
		f.grid(100, 2)
		f.answers("query_range?lookback_delta=1d&start=199&end=299&step=0.01&query="+
			"count(m * scalar(max_over_time(max_over_time(count(m @ 1)[100s:100s] @ 250)[100s:100s])))", `[299,"100"]`)
	})
}
