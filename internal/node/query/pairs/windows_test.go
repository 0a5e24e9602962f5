package pairs

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// addHistogram adds a row with three buckets that share a count.
func addHistogram(s *rows.Samples, at int64, count float64, schema int32, hint histogram.CounterResetHint) {
	h := &histogram.FloatHistogram{
		CounterResetHint: hint, Schema: schema, Count: count, Sum: count / 7,
		PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{count / 2, count / 3, count / 6},
	}
	if h.UsesCustomBuckets() {
		h.CustomValues = []float64{1, 2}
	}
	extra := rows.Extra{FloatHistogram: h}
	s.Append(at, extra.Value(), rows.EncodeExtra(extra))
}

// awkwardTwins returns two or three agents' rows of one counter, with gaps, markers, resets, skewed clocks and odd values.
func awkwardTwins(random *rand.Rand, scrapes int64) (twins []*rows.Samples) {
	histograms, odd, resets := random.IntN(3) == 0, pick(random, 0, 0, 0.01), pick(random, 0, 0.003, 0.05)
	target, count := make([]float64, (scrapes+1)*interval/1000), 1e6
	for second := range target {
		if count += pick(random, 0, 0.1, 3); random.Float64() < resets/15 {
			count = pick(random, 0, 5000.0)
		}
		target[second] = count
	}
	for range 2 + random.IntN(4)/3 {
		s, up, jitter := new(rows.Samples), true, pick[int64](random, 1, 5, 4000)
		fails, returns, marks := pick(random, 0, 0.003, 0.02, 0.3), pick(random, 1, 0.5, 0.02), random.IntN(2) == 0
		skew, lead := pick[int64](random, 0, 0, 12_000), pick(random, 0, 0, 1e5)
		for at := random.Int64N(interval) + pick(random, 0, 0, scrapes/3*interval); at < scrapes*interval; at += interval {
			wasUp, t, v := up, at+skew+random.Int64N(jitter), target[at/1000]+lead
			switch up = random.Float64() < map[bool]float64{true: 1 - fails, false: returns}[up]; {
			case !up && wasUp && marks:
				s.Append(t, value.StaleNaN, "")
			case !up:
			case random.Float64() < odd && histograms:
				addHistogram(s, t, v, pick(random, 0, 2, histogram.CustomBucketsSchema), pick(random, histogram.UnknownCounterReset, histogram.GaugeType))
			case random.Float64() < odd:
				s.Append(t, math.Float64bits(pick(random, math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), v)), "")
			case histograms:
				addHistogram(s, t, v, 1, histogram.UnknownCounterReset)
			default:
				s.Append(t, math.Float64bits(v), rows.EncodeExtra(rows.Extra{Start: skew}))
			}
		}
		twins = append(twins, s)
	}
	return twins
}

// evaluate returns, as text, what the engine's function makes of a window's points.
func evaluate(function string, points promql.Series, after, until int64) string {
	result, notes := call(function, points, after, until)
	if len(result) > 0 && result[0].H != nil {
		return fmt.Sprint(*result[0].H, len(notes))
	}
	return fmt.Sprint(result, len(notes))
}

func riseOf(points []promql.FPoint) Rise {
	if len(points) == 0 {
		return Rise{}
	}
	first, last := points[0], points[len(points)-1]
	rise := Rise{len(points), first.T, last.T, first.F, last.F - first.F}
	for i := 1; i < len(points); i++ {
		if points[i].F < points[i-1].F {
			rise.Change += points[i-1].F
		}
	}
	return rise
}

func TestAWindowIsTheSameWhateverCameBefore(t *testing.T) {
	const scrapes = 400
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		twins, function := awkwardTwins(random, scrapes), pick(random, "rate", "rate", "resets", "irate", "sum_over_time")
		graph, width, step := join(t, twins...), pick[int64](random, 70, 150, 300)*interval, pick[int64](random, 7000, 60_000, 200_000, -60_000)
		until := random.Int64N(scrapes * interval)
		for range 25 {
			until += step
			after, alone := until-width, join(t, twins...)
			points := alone.Points(function, after, until)
			if function == "rate" && !slices.ContainsFunc(twins, func(s *rows.Samples) bool { return slices.ContainsFunc(s.Extras, rows.IsHistogram) }) {
				require.Equal(t, fmt.Sprint(riseOf(points.Floats)), fmt.Sprint(graph.Rise(after, until)), "seed %d", seed)
				continue
			}
			want := evaluate(function, points, after, until)
			require.Equal(t, want, evaluate(function, graph.Points(function, after, until), after, until), "seed %d", seed)
			if function != "rate" {
				require.Equal(t, want, evaluate(function, alone.PointsAround(function, after, until), after, until), "with every point exact, seed %d", seed)
			}
		}
	}
}

func TestALongWindowOfHistogramsTakesWorkOnlyAtItsSwitches(t *testing.T) {
	const scrapes = 4000
	twins := []*rows.Samples{{}, {}}
	for agent, s := range twins {
		for i := range int64(2 * scrapes) {
			if i%500 != int64(100+200*agent) {
				addHistogram(s, i*interval+int64(agent)*6000, float64(i), 0, histogram.UnknownCounterReset)
			}
		}
	}
	pair, until := join(t, twins...), int64(scrapes*interval)
	require.Less(t, testing.AllocsPerRun(20, func() {
		until += 60_000
		evaluate("rate", pair.Points("rate", until-scrapes*interval, until), until-scrapes*interval, until)
	}), scrapes/4.0)
}

func TestAGaugesWindowIsTheSameWhateverCameBefore(t *testing.T) {
	const scrapes = 400
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		twins, function := awkwardTwins(random, scrapes), pick(random, "delta", "delta", "idelta", "deriv")
		graph, width, step := join(t, twins...), pick[int64](random, 1, 2, 5, 150)*interval, pick[int64](random, 7000, 200_000, -60_000)
		until := random.Int64N(scrapes * interval)
		for range 25 {
			until += step
			after := until - width
			want := evaluate(function, join(t, twins...).Points(function, after, until), after, until)
			require.Equal(t, want, evaluate(function, graph.Points(function, after, until), after, until), "seed %d", seed)
		}
	}
}
