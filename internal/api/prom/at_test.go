package prom

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// The subquery's points take over half of the memory.
func TestTheShortestRunOfStepsMayTakeAllTheMemory(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	f.grid(100, 2)
	f.answers("query_range?lookback_delta=1d&start=100&end=2900&step=1&query="+
		"count(m and present_over_time((m - m @ start())[2800s:1s] @ end()))", `[2900,"100"]`)
}

// askSmallAndLarge returns the answers to one graph from a node that needs stretches, and from one that does not.
func askSmallAndLarge(t *testing.T, step, query string) (small, large string) {
	whole := newFixture(t, querytest.Options{}, engine.Config{})
	whole.grid(100, 2)
	whole.Write(minutely(labels.FromStrings("__name__", "load"), 1, 2, 4, 8))
	short := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	short.readFrom(whole)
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
func TestAGraphThatBeginsWhereAnAtIsMisplacedIsTheSameInStretches(t *testing.T) {
	small, large := askSmallAndLarge(t, "0.1", "sum(m * 0 + scalar(max_over_time((load @ 60)[130s:1m] @ end())))")
	require.Contains(t, large, `[60,"200"]`)
	require.Equal(t, large, small)
}

// The engine would misplace the inner @ if it began at any step from 200 s on.
func TestAGraphWithAnAtInNestedSubqueriesIsEvaluatedInStretches(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	f.grid(100, 2)
	f.answers("query_range?lookback_delta=1d&start=199&end=299&step=0.01&query="+
		"count(m * scalar(max_over_time(max_over_time(count(m @ 1)[100s:100s] @ 250)[100s:100s])))", `[299,"100"]`)
}

func TestAnAtInSubqueriesIsTheConstantThatItReads(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "load"), 1, 2, 4, 8, 16, 32, 64, 128))
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	for range 300 {
		query := "sum(TERM) + sum(load)"
		for range 1 + random.IntN(3) {
			query = fmt.Sprintf("sum_over_time((%s)[%s:%s] %s) %s", query, pick("30s", "1m", "2m", "130s", "190s"), pick("30s", "1m"),
				pick("", "@ start()", "@ end()", "@ 240", "offset 1m", "offset -1m", "offset -2m"), pick("", "+ sum(load)"))
		}
		start := 60 + 60*random.IntN(4)
		request := fmt.Sprintf("query_range?lookback_delta=1d&start=%d&end=%d&step=30&query=%s", start, start+120, query)
		status, want := f.ask(strings.Replace(request, "TERM", "vector(2)", 1))
		require.Equal(t, http.StatusOK, status, want)
		_, got := f.ask(strings.Replace(request, "TERM", "load @ 60", 1))
		require.Equal(t, want, got, request)
	}
}

func TestASubqueryIsNotAnsweredForAnotherTime(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.answers("query?time=0&query=vector(1)[1s:1s] @ 9e9", "9000000000")
	for _, far := range []string{
		"vector(1)[1s:1s] @ -1e15", "vector(1)[1s:1s] @ -9e9", "vector(1)[1s:1s] @ 9e9 offset -100y", "vector(1)[200y:1y] offset 200y",
		"max_over_time(vector(1)[1s:1s] offset -200y)[1s:1s] offset -200y",
	} {
		f.fails("query?time=1800000000&query="+far, http.StatusBadRequest, "1678 and 2262")
	}
}
