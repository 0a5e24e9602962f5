package pushdown

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

const hour = 3_600_000

// drawSamples returns about five days of a counter or a gauge.
func drawSamples(t *rapid.T) *rows.Samples {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	next := []func(float64) float64{
		func(v float64) float64 { return v + float64(random.IntN(9)) },
		func(v float64) float64 { return v + random.Float64() },
		func(float64) float64 { return float64(random.IntN(2)) },
		func(float64) float64 { return float64(random.Int64N(1 << 50)) },
		func(float64) float64 { return random.Float64() },
		func(float64) float64 { return random.NormFloat64() * math.Pow(10, float64(random.IntN(30))) },
	}[random.IntN(6)]
	odd := []float64{0, 0, 0, 0, math.NaN(), math.Inf(1), math.Copysign(0, -1), -math.MaxFloat64}[random.IntN(8)]
	s, jitter, at, v := new(rows.Samples), 1+50*random.Int64N(2), int64(0), 0.0
	for range 1 + random.IntN(2000) {
		if at, v = at+hour/16, next(v); random.IntN(300) == 0 {
			at += 5 * hour
		}
		sent := v
		if random.IntN(200) == 0 {
			v, sent = 0, odd
		}
		s.Append(at+random.Int64N(jitter), math.Float64bits(sent), "")
	}
	return s
}

func evaluate(plan *Plan, all *rows.Samples) (*Accumulator, error) {
	table, some := NewAccumulator(plan), all.Clone()
	some.Trim(plan.Times())
	e := table.NewEvaluator(func(int64) error { return nil })
	defer e.Flush()
	return table, e.Add(rowstest.Labels("x"), &some)
}

func requireTheEngines(t *rapid.T, plan *Plan, s *rows.Samples, table *Accumulator) {
	e := NewAccumulator(plan).NewEvaluator(func(int64) error { return nil })
	e.aggregates = make([]Aggregate, plan.Steps)
	require.NoError(t, e.callOnRows(window{times: s.Times, plan: plan, counts: &e.counts, end: plan.at(-1)}, asFloats(s.Values)))
	got := make([]Aggregate, plan.Steps)
	for _, g := range table.Groups() {
		copy(got[g.From:], g.Aggregates)
	}
	for i, want := range e.aggregates {
		same := math.Float64bits(want.Value) == math.Float64bits(got[i].Value) || math.IsNaN(want.Value) && math.IsNaN(got[i].Value)
		require.True(t, same && want.Count == got[i].Count, "step %d of %+v is %v, not %v", i, plan, got[i], want)
	}
}

func TestEachFunctionIsTheEnginesBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, lengths := drawSamples(t), rapid.SampledFrom([]int64{hour, 24 * hour, hour / 16, 3*hour + 1, hour / 50})
		for _, function := range functions {
			plan := &Plan{
				Start: rapid.Int64Range(0, 48).Draw(t, "start") * hour, Step: lengths.Draw(t, "step"), Steps: 51, Window: lengths.Draw(t, "window"),
				Func: function, Param: rapid.SampledFrom([]float64{0.5, 0.97, 0, 1}).Draw(t, "param"), Offset: rapid.Int64Range(-1, 1).Draw(t, "offset") * hour,
			}
			table, err := evaluate(plan, s)
			require.NoError(t, err)
			requireTheEngines(t, plan, s, table)
		}
	})
}

func TestSummariesGiveTheEnginesResultBitForBit(t *testing.T) {
	used := map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		s := drawSamples(t)
		for _, function := range summarized {
			plan := &Plan{
				Start: rapid.Int64Range(40, 120).Draw(t, "start")*hour - rapid.Int64Range(0, hour).Draw(t, "early"),
				Step:  1, Steps: 1, Window: rapid.Int64Range(36, 200).Draw(t, "window") * hour, Func: function,
			}
			var tables []*Accumulator
			var declined error
			for _, part := range plan.Summaries() {
				table, err := evaluate(part, s)
				tables, declined = append(tables, table), cmp.Or(declined, err)
			}
			table := NewAccumulator(plan)
			if _, err := table.AddSummaries(tables); cmp.Or(declined, err) == nil {
				used[function] = true
				requireTheEngines(t, plan, s, table)
			}
		}
	})
	require.Len(t, used, len(summarized))
}
