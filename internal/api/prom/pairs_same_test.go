package prom

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// scrapedBy has the same rows from each agent: of the counter x, the histogram h and the gauge histogram g, with
// resets, markers and a long silence. Only the first agent has the series with the id "lone".
func scrapedBy(t *testing.T, agents ...string) *fixture {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	var batch rows.Batch
	for i, id := range []string{"pair", "lone"} {
		for _, agent := range agents[:max(len(agents)-i, 1)] {
			series := func(metric string) *rows.Series {
				if agent == "" {
					return rows.NewSeries("t", rowstest.Labels(metric, "id", id))
				}
				return rows.NewSeries("t", rowstest.Labels(metric, pairs.DefaultLabel, agent, "id", id))
			}
			random, low, high := rand.New(rand.NewPCG(uint64(i), 1)), int64(0), int64(0)
			for second := int64(0); second < 2400; second += 15 {
				if low, high = low+random.Int64N(9), high+random.Int64N(9); random.IntN(15) == 0 {
					low, high = 1, 0
				}
				twoBuckets := func(hint histogram.CounterResetHint, low, high int64) rows.Extra {
					return rows.Extra{Histogram: &histogram.Histogram{
						CounterResetHint: hint, Count: uint64(low + high), Sum: float64(low), PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []int64{low, high - low},
					}}
				}
				h, g := twoBuckets(histogram.UnknownCounterReset, low, high), twoBuckets(histogram.GaugeType, random.Int64N(9), random.Int64N(9))
				switch {
				case 1100 < second && second < 1800:
				case random.IntN(20) == 0:
					batch.Add(series("x"), second*1000, value.StaleNaN, "")
				default:
					batch.Add(series("x"), second*1000, math.Float64bits(float64(low)/3), "")
					batch.Add(series("h"), second*1000, h.Value(), rows.EncodeExtra(h))
					batch.Add(series("g"), second*1000, g.Value(), rows.EncodeExtra(g))
				}
			}
		}
	}
	f.Write(&batch)
	return f
}

func TestIdenticalTwinsAnswerAsOneServer(t *testing.T) {
	one, pair := scrapedBy(t, ""), scrapedBy(t, "a", "b")
	same := func(t *testing.T, request string) {
		status, want := one.ask(request)
		require.Equal(t, http.StatusOK, status, want)
		_, got := pair.ask(request)
		require.Equal(t, want, got, request)
	}
	for name, queries := range map[string][]string{
		"anchored": {"increase(x[1m] anchored)", "rate(h[2m] anchored)", "resets(x[1m] anchored)", "changes(x[20s] anchored)", "delta(x[1m] anchored @ 907)"},
		"smoothed": {"rate(x[1m] smoothed)", "increase(h[40s] smoothed offset 7s)", "delta(g[1ms] smoothed)"},
		"smoothed instant": {
			"x smoothed", "h smoothed", "g smoothed offset -1m", "x smoothed @ 907", "timestamp(x smoothed)", "max_over_time((x smoothed)[2m:7s])", "histogram_count(g smoothed)",
		},
		"timestamp":       {"timestamp(x offset 1m @ 900)", "timestamp(x offset -1m @ 900)", "timestamp(x offset 10m @ 900)", "max_over_time(timestamp(x offset -1m @ 900)[2m:7s])"},
		"fractions":       {"x offset 0.0005 @ 900", "count_over_time(x[15s] offset -0.0015 @ 899.999)", "sum_over_time((x offset 0.0005 @ 900)[1m:7s])"},
		"reset warnings":  {"histogram_count(sum_over_time(h{id=\"pair\"}[5m]))", "histogram_sum(avg_over_time(h{id=\"pair\"}[2m]))", "histogram_count(sum(h))"},
		"without buckets": {"histogram_count(irate(g[1m]))", "histogram_sum(rate(g[5m]))", "histogram_count(rate(h[5m]))"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, query := range queries {
				for _, start := range []int{0, 1000} {
					same(t, fmt.Sprintf("query_range?start=%d&end=3000&step=13&query=%s", start, query))
				}
			}
		})
	}
	t.Run("ranges", func(t *testing.T) {
		same(t, "query?time=907&query=x[1m] anchored")
		same(t, "query?time=907&query=x[1m] smoothed")
	})
}

func TestAHistogramFromBeforeASelectorsTimeIsNotSeen(t *testing.T) {
	for _, f := range []*fixture{scrapedBy(t, ""), scrapedBy(t, "a", "b")} {
		// The engine reads from 1100 s on for this, and then looks for a row up to 1200 s. The next is at 1800 s.
		f.answers("query?time=0&lookback_delta=800&query=timestamp(h offset -700s @ 1200)", `"result":[]`)
	}
}

func TestAPairWarnsOfAResetAfterAWindowsFirstRow(t *testing.T) {
	one, pair := scrapedBy(t, ""), scrapedBy(t, "a", "b")
	for second := 30; second < 1100; second += 15 {
		request := fmt.Sprintf("query?time=%d&query=histogram_count(sum_over_time(h{id=\"pair\"}[30s]))", second)
		status, want := one.ask(request)
		require.Equal(t, http.StatusOK, status, want)
		_, got := pair.ask(request)
		require.Equal(t, want, got, request)
	}
}

func TestAPairDoesNotWarnOfAResetBetweenSteps(t *testing.T) {
	ask := func(agents ...string) string {
		f, batch := newFixture(t, querytest.Options{}, engine.Config{}), new(rows.Batch)
		for pod, restart := range map[string]int64{"restarts": 9, "stays": math.MaxInt64} {
			for _, agent := range agents {
				for scrape := range int64(20) {
					count := (scrape+1)%restart + 1
					h := rows.Extra{Histogram: &histogram.Histogram{Count: uint64(count), ZeroCount: uint64(count)}}
					series := rows.NewSeries("t", rowstest.Labels("h", pairs.DefaultLabel, agent, "pod", pod))
					batch.Add(series, scrape*15_000, h.Value(), rows.EncodeExtra(h))
				}
			}
		}
		f.Write(batch)
		status, body := f.ask("query_range?start=30&end=210&step=60&query=histogram_count(sum(h))")
		require.Equal(t, http.StatusOK, status, body)
		return body
	}
	require.Equal(t, ask("a"), ask("a", "b"))
}
