package prom

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// Each server misses a fifth of the scrapes. With two filters, no replica evaluates the query.
func TestThePeaksOfTwinsAreThoseOfAllTheirRows(t *testing.T) {
	f, random := newFixture(t, querytest.Options{}, engine.Config{}), rand.New(rand.NewPCG(1, 2))
	var batch rows.Batch
	for pod := range 10 {
		for _, agent := range []string{"a", "b", "c"}[:2+pod%2] {
			series, phase := rows.NewSeries("t", rowstest.Labels("x", pairs.DefaultLabel, agent, "pod", fmt.Sprint(pod))), random.Int64N(3)*5000
			for scrape := range int64(200) {
				if v := float64(random.IntN(1000)); v >= 220 {
					batch.Add(series, phase+scrape*15_000, math.Float64bits(v), "")
				} else if v >= 200 {
					batch.Add(series, phase+scrape*15_000, math.Float64bits(math.NaN()), "")
				}
			}
		}
	}
	f.Write(&batch)
	const graph = "query_range?start=0&end=3000&step=37&query="
	for function, across := range map[string]string{"max_over_time": "max", "min_over_time": "min", "present_over_time": "max"} {
		for _, window := range []string{"10s", "1m", "10m"} {
			text := fmt.Sprintf("%s(x[%s])", function, window)
			_, want := f.ask(graph + across + " by (pod) (" + text + ")&dedup=false")
			require.Contains(t, want, `"pod":"9"`)
			for _, filters := range []string{"", `&extra_filters[]={pod!=""}&extra_filters[]={pod="0"}`} {
				_, got := f.ask(graph + text + filters)
				require.Equal(t, want, got, text+filters)
			}
		}
	}
}

func TestTheTimeOfAPeakIsThatOfTheTwinThatSawIt(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Experimental: true})
	f.Write(minutely(labels.FromStrings("__name__", "x", pairs.DefaultLabel, "a"), 5, 5, 5, 5))
	f.Write(minutely(labels.FromStrings("__name__", "x", pairs.DefaultLabel, "b"), 9, 9, 1))
	f.answers("query?time=200&query=ts_of_max_over_time(x[5m])", `"60"`)
	f.answers("query?time=200&query=ts_of_min_over_time(x[5m])", `"120"`)
}
