package prom

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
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

var pairSeed = flag.Int("pair-seed", 1, "the seed of the random pairs")

// Targets are scraped every scrapeSeconds, for pairSeconds.
const scrapeSeconds, pairSeconds = 15, 3600

// target is a counter that rises by one each second, and is scraped as the float x and the histogram h.
type target struct {
	*rand.Rand
	id     int
	resets []int64
}

// agent says how one twin scrapes a target.
type agent struct {
	name string
	// ahead is the error of its clock in seconds, and offset what its copy of the counter has more until a reset.
	ahead, offset int64
	// away reports whether it fails to scrape at a second, and marks whether it then sends a stale marker.
	away  func(second int64) bool
	marks bool
}

func newTarget(seed, id, resets int) *target {
	g := &target{Rand: rand.New(rand.NewPCG(uint64(seed), uint64(id))), id: id}
	for i := range int64(resets) {
		share := pairSeconds / int64(resets)
		g.resets = append(g.resets, i*share+5*scrapeSeconds+g.Int64N(share-10*scrapeSeconds))
	}
	return g
}

func (g *target) scrape(into *rows.Batch, a agent) {
	series := func(metric string) *rows.Series {
		return rows.NewSeries("t", rowstest.Labels(metric, pairs.DefaultLabel, a.name, "id", strconv.Itoa(g.id)))
	}
	x, h, up := series("x"), series("h"), false
	for second := g.Int64N(scrapeSeconds); second < pairSeconds; second += scrapeSeconds {
		count, at := 100_000+a.offset+second, (second+a.ahead)*1000
		for _, reset := range g.resets {
			if reset <= second {
				count = second - reset
			}
		}
		extra := rows.Extra{Histogram: &histogram.Histogram{
			Count: uint64(count), Sum: float64(count), PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []int64{count / 3, count - count/3*2},
		}}
		wasUp := up
		if up = a.away == nil || !a.away(second); up {
			into.Add(x, at, math.Float64bits(float64(count)), "")
			into.Add(h, at, extra.Value(), rows.EncodeExtra(extra))
		} else if wasUp && a.marks {
			into.Add(x, at, value.StaleNaN, "")
			into.Add(h, at, value.StaleNaN, "")
		}
	}
}

// outages returns when each of two agents is away. They take turns, and both are up for some scrapes between.
func (g *target) outages() (away [2]func(int64) bool) {
	const slot = 300
	var who, from, to [pairSeconds / slot]int64
	for i := range who {
		who[i], from[i] = g.Int64N(2), 2*scrapeSeconds+g.Int64N(slot/2)
		to[i] = from[i] + g.Int64N(slot-2*scrapeSeconds-from[i])
	}
	for agent := range int64(2) {
		away[agent] = func(second int64) bool {
			i := second / slot
			return who[i] == agent && from[i] <= second%slot && second%slot < to[i]
		}
	}
	return away
}

// point names a target and a time in seconds.
type point struct {
	id string
	at int64
}

// points returns the answer to an instant or a range query.
func (f *fixture) points(format string, args ...any) map[point]float64 {
	request := fmt.Sprintf(format, args...)
	status, body := f.ask(request)
	require.Equal(f.t, http.StatusOK, status, "%s: %s", request, body)
	var answer struct {
		Data struct {
			Result []struct {
				Metric struct{ ID string }
				Value  []any
				Values [][]any
			}
		}
	}
	require.NoError(f.t, json.Unmarshal([]byte(body), &answer))
	found := map[point]float64{}
	for _, s := range answer.Data.Result {
		for _, p := range append(s.Values, s.Value) {
			if p != nil {
				v, err := strconv.ParseFloat(p[1].(string), 64)
				require.NoError(f.t, err)
				found[point{s.Metric.ID, int64(p[0].(float64))}] = v
			}
		}
	}
	return found
}

func (f *fixture) graph(query string) map[point]float64 {
	return f.points("query_range?start=1200&end=%d&step=7&query=%s", pairSeconds-2*scrapeSeconds, query)
}

// withPairs writes targets with so many resets each, as the agents that a function chooses scrape them.
func withPairs(t *testing.T, resets int, agents func(*target) []agent) *fixture {
	const targets = 30
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for id := range targets {
		var batch rows.Batch
		g := newTarget(*pairSeed, id, resets)
		for _, a := range agents(g) {
			g.scrape(&batch, a)
		}
		f.Write(&batch)
	}
	return f
}

func TestAnInstantOfAPairIsTheSameStepOfAnyRange(t *testing.T) {
	f := withPairs(t, 6, func(g *target) (all []agent) {
		for _, name := range []string{"a", "b", "c"}[:2+g.IntN(2)] {
			up, flip := true, []float64{0.02, 0.1, 0.5}[g.IntN(3)]
			all = append(all, agent{
				name: name, ahead: g.Int64N(25) - 12, offset: g.Int64N(2) * g.Int64N(1e6), marks: g.IntN(2) == 0,
				away: func(int64) bool { up = up != (g.Float64() < flip); return !up },
			})
		}
		return all
	})
	random := rand.New(rand.NewPCG(1, 2))
	for _, query := range []string{
		"x", "x*1", "(x offset 37s)*1", "timestamp(x)", "histogram_count(h)", "rate(x[5m])", "irate(x[40s])", "resets(x[10m])", "count_over_time(x[1m])",
		"sum_over_time(x[15s])", "quantile_over_time(0.5,x[2m] offset 1m)", "histogram_count(increase(h[5m]))", "resets(h[5m])",
		"histogram_sum(last_over_time(h[1m]))", "max_over_time(rate(x[1m])[5m:20s])", "sum_over_time(x[3m:7s] offset 11s)",
		"x smoothed", "histogram_count(h smoothed)", "increase(x[1m] anchored)", "rate(x[2m] smoothed)",
	} {
		for _, step := range []int64{7, 60, 700} {
			start := 600 + random.Int64N(600)
			steps := f.points("query_range?start=%d&end=%d&step=%d&query=%s", start, pairSeconds, step, query)
			require.NotEmpty(t, steps, query)
			for i := range int64(6) {
				at := start + min(i, 1)*random.Int64N((pairSeconds-start)/step)*step
				want := map[point]float64{}
				for p, v := range steps {
					if p.at == at {
						want[p] = v
					}
				}
				require.Equal(t, want, f.points("query?time=%d&query=%s", at, query), "%s, step %d", query, step)
			}
		}
	}
}

// counters has functions of a counter, of floats and of histograms, with a verb for matchers and a range.
var counters = map[string][]string{
	"increase": {"increase(x%s)", "histogram_count(increase(h%s))"},
	"resets":   {"resets(x%s)", "resets(h%s)"},
}

func TestAPairCountsAsTheTwinThatSawEverything(t *testing.T) {
	f := withPairs(t, 6, func(g *target) []agent {
		return []agent{{name: "a", away: g.outages()[0], marks: g.IntN(2) == 0}, {name: "b"}}
	})
	for function, queries := range counters {
		for _, query := range queries {
			leader, whole, pair := f.graph(fmt.Sprintf(query, `{__replica__="a"}[10m]`)), f.graph(fmt.Sprintf(query, `{__replica__="b"}[10m]`)), f.graph(fmt.Sprintf(query, "[10m]"))
			for p, want := range whole {
				// Where the leader saw everything too, it may have been on the other side of a reset at the window's edge.
				if pair[p] != leader[p] || function == "increase" && math.Abs(leader[p]-want) > 2*scrapeSeconds {
					require.InDelta(t, want, pair[p], 0, "%s of %v", query, p)
				}
			}
		}
	}
}

// No twin saw everything, so they are joined at each outage. The pair has the true resets, and the true increase
// less what was counted unseen before each of those.
func TestAPairKeepsEachResetOnceAtASwitch(t *testing.T) {
	const resets = 12
	f := withPairs(t, resets, func(g *target) []agent {
		away := g.outages()
		return []agent{{name: "a", away: away[0], ahead: g.Int64N(25) - 12}, {name: "b", away: away[1], marks: true}}
	})
	for function, queries := range counters {
		for _, query := range queries {
			for p, got := range f.points("query?time=%d&query="+query, pairSeconds, "[1h]") {
				if function == "resets" {
					require.InDelta(t, resets, got, 0, "%s of %v", query, p)
				} else {
					require.InDelta(t, pairSeconds-resets*scrapeSeconds/2, got, resets*scrapeSeconds/2, "%s of %v", query, p)
				}
			}
		}
	}
}

func TestAPairsRateIsExactWhileEitherTwinIsAway(t *testing.T) {
	f := withPairs(t, 0, func(g *target) []agent {
		away := g.outages()
		return []agent{{name: "a", away: away[0], marks: g.IntN(2) == 0}, {name: "b", away: away[1], offset: g.Int64N(2) * (g.Int64N(3e5) - 90_000)}}
	})
	for _, window := range []string{"[30s]", "[1m]", "[5m]", "[20m]"} {
		for _, query := range []string{"rate(x%s)", "irate(x%s)", "histogram_count(rate(h%s))"} {
			got := f.graph(fmt.Sprintf(query, window))
			require.Len(t, got, len(f.graph("x")), query+window)
			for p, rate := range got {
				require.InDelta(t, 1, rate, 1e-9, "%s%s of %v", query, window, p)
			}
		}
	}
	for _, query := range []string{"rate(x[10s] smoothed)", "rate(x[5m] smoothed)", "histogram_count(rate(h[1m] smoothed))"} {
		got := f.graph(query)
		require.Len(t, got, len(f.graph("x")), query)
		for p, rate := range got {
			require.InDelta(t, 1, rate, 1e-9, "%s of %v", query, p)
		}
	}
}
