package prom

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestOnlyWhatAQueryMustHoldCountsTowardItsLimit(t *testing.T) {
	const sparse, dense = "query_range?start=0&end=5000&step=500&query=", "query_range?start=0&end=5000&step=100&query="
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxSamples: 1000}))
	f.grid(4, 5000)
	for _, request := range []string{
		sparse + "sum(rate(m[20s]))",
		sparse + "quantile_over_time(0.5, m[20s])", // the engine holds the rows in the windows
		sparse + "timestamp(m)&lookback_delta=10s",
		dense + "sum(rate(m[100s]))", // the replica holds a series at a time
	} {
		status, body := f.ask(request)
		require.Equal(t, http.StatusOK, status, "%s: %s", request, body)
		require.Contains(t, body, "[5000,")
	}
	f.fails("query?time=5000&query=m[1h]", http.StatusUnprocessableEntity, "limit of 1000 samples")
	f.fails("query_range?start=0&end=5000&step=10&query=timestamp(m)", http.StatusUnprocessableEntity, "limit of 1000 samples")
}

func TestNoRangeOfTimeIsTooLong(t *testing.T) {
	whole, small := newFixture(t, querytest.Options{PageRows: 1000}, engine.Config{}), newFixture(t, querytest.Options{}, limited(engine.Limits{MaxSamples: 8000}))
	small.readFrom(whole)
	for pod := range 30 {
		values := make([]float64, 600)
		for i := range values {
			values[i] = float64(i * pod % 1000)
		}
		for _, set := range [][]string{{"x"}, {"pair", "__replica__", "a"}, {"pair", "__replica__", "b"}, {"typed", "__type__", "counter"}} {
			whole.Write(minutely(labels.FromStrings(append([]string{"pod", strconv.Itoa(pod), "__name__"}, set...)...), values...))
		}
	}
	whole.writeHistograms(30, 600, 2, func(int) int { return 0 })
	for _, query := range []string{
		"sum(rate(pair[30m]))", "sum(increase(pair[10h]))", "count by (__replica__) (changes(pair[10h]) > time()/1000)",
		"max(rate(typed[30m]))", "max(quantile_over_time(time()/1e6, x[10h]))", "max(timestamp(x)) + max(rate(typed[10h] @ end()))",
		"max(histogram_count(rate(h[30m])))", "max(histogram_count(increase(h[10h])))", "absent_over_time(x[10h]) or vector(2)",
		"max(max_over_time(rate(x[5m])[10h:1m]))", "max_over_time(max(x / pair)[10h:1m])",
	} {
		for _, request := range []string{"query?time=36000&query=", "query_range?start=0&end=36000&step=1800&query="} {
			_, want := whole.ask(request + "round(" + query + ", 1e-6)")
			require.Contains(t, want, `"metric"`, query)
			small.answers(request+"round("+query+", 1e-6)", want)
		}
	}
}

func TestStatsCountSamplesAsPrometheusDoes(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "x"), make([]float64, 61)...))
	upstream, reference := promqltest.LoadedStorage(t, "load 1m\n x 0x60"), promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)
	for _, query := range []string{"x", "sum(rate(x[20m]))", "1 + max(rate(x[3m])) + x", "timestamp(x)"} {
		q, err := reference.NewRangeQuery(t.Context(), upstream, nil, query, time.Unix(0, 0), time.Unix(3600, 0), 10*time.Minute)
		require.NoError(t, err)
		require.NoError(t, q.Exec(t.Context()).Err)
		want := q.Stats().Samples
		f.answers("query_range?stats=all&start=0&end=3600&step=600&query="+query,
			fmt.Sprintf(`"samples":{"totalQueryableSamples":%d,"samplesRead":%d,`, want.TotalSamples, want.SamplesRead))
	}
}
