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

// The gauges rise by one each second. The leader is away again and again, and the other either never or in turn with it.
func TestASwitchTakesNothingFromAGaugesChange(t *testing.T) {
	const targets = 20
	for _, inTurn := range []bool{false, true} {
		f := newFixture(t, querytest.Options{}, engine.Config{})
		var batch rows.Batch
		for id := range targets {
			g := newTarget(1, id, 0)
			away := g.outages()
			if !inTurn {
				away[1] = nil
			}
			g.scrape(&batch, agent{name: "a", away: away[0]})
			g.scrape(&batch, agent{name: "b", away: away[1]})
		}
		f.Write(&batch)
		want := map[string]float64{"delta(x[1m])": 60, "delta(x[5m])": 300, "histogram_count(delta(h[1m]))": 60}
		if want["deriv(x[1m])"] = 1; !inTurn {
			want["idelta(x[5m])"], want["deriv(x[30s])"], want["delta(x[30s])"] = scrapeSeconds, 1, 30
		}
		steps := len(f.graph("x"))
		for query, value := range want {
			got := f.graph(query)
			require.Len(t, got, steps, query)
			for at, v := range got {
				require.InDelta(t, value, v, 1e-6, fmt.Sprint(query, at, inTurn))
			}
		}
	}
}
