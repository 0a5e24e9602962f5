package prom

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestTwoValuesAtOneTimeAreReported(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	twice := labels.FromStrings("__name__", "twice")
	f.Write(minutely(twice, 1, 2, 3))
	f.Write(minutely(twice, 1, 5, -3))
	f.Write(minutely(twice, 1, 2, math.Float64frombits(value.StaleNaN)))

	// A stale marker is no value, and a start timestamp is not part of one.
	agreed := minutely(labels.FromStrings("__name__", "agreed"), 1, 2)
	agreed.Add(agreed.Series[0], 0, value.StaleNaN, "")
	agreed.Add(agreed.Series[0], 60_000, math.Float64bits(2), rows.EncodeExtra(rows.Extra{Start: 1}))
	f.Write(agreed)

	// The replicas evaluate the first two, and the engine the others.
	for _, text := range []string{"NAME", "1 + sum(rate(NAME[5m]))", "NAME[5m]", "NAME @ 120"} {
		before := f.counter("stemma_query_conflicting_values_total")
		_, body := f.ask("query?time=120&query=" + strings.ReplaceAll(text, "NAME", "agreed"))
		require.NotContains(t, body, "warnings", text)
		_, body = f.ask("query?time=120&query=" + strings.ReplaceAll(text, "NAME", "twice"))
		require.Contains(t, body, `"warnings":["conflicting values`, text)
		require.Contains(t, body, `{__name__=\"twice\"} at 1970-01-01T00:01:00Z`, text)
		require.InDelta(t, before+2, f.counter("stemma_query_conflicting_values_total"), 0, text)
	}
}

// Senders, and imports from other stores, write one value in many ways.
func TestOnlyValuesThatDifferConflict(t *testing.T) {
	type form struct {
		bits  uint64
		extra string
	}
	number := func(v float64) form { return form{bits: math.Float64bits(v)} }
	integer := func(change func(h *histogram.Histogram)) form {
		h := &histogram.Histogram{Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []int64{1, 1}}
		change(h)
		return form{math.Float64bits(h.Sum), rows.EncodeExtra(rows.Extra{Histogram: h})}
	}
	usual := integer(func(*histogram.Histogram) {})
	asFloats := &histogram.FloatHistogram{Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{1, 2}}
	otherNaN := math.Float64frombits(0xfff8000000000000)
	for name, c := range map[string]struct {
		a, b   form
		differ bool
	}{
		"two NaNs":          {a: number(math.NaN()), b: number(otherNaN)},
		"two zeros":         {a: number(0), b: number(math.Copysign(0, -1))},
		"reset hints":       {a: usual, b: integer(func(h *histogram.Histogram) { h.CounterResetHint = histogram.NotCounterReset })},
		"integer and float": {a: usual, b: form{usual.bits, rows.EncodeExtra(rows.Extra{FloatHistogram: asFloats})}},
		"sums that are NaN": {a: integer(func(h *histogram.Histogram) { h.Sum = math.NaN() }), b: integer(func(h *histogram.Histogram) { h.Sum = otherNaN })},
		"empty buckets": {a: usual, b: integer(func(h *histogram.Histogram) {
			h.PositiveSpans, h.PositiveBuckets = []histogram.Span{{Length: 2}, {Length: 2}}, []int64{0, 1, 1, -2}
		})},
		"a NaN and a number":        {number(math.NaN()), number(1), true},
		"a histogram and its sum":   {usual, number(5), true},
		"sums":                      {usual, integer(func(h *histogram.Histogram) { h.Sum = 6 }), true},
		"counts in the buckets":     {usual, integer(func(h *histogram.Histogram) { h.PositiveBuckets = []int64{2, -1} }), true},
		"the places of the buckets": {usual, integer(func(h *histogram.Histogram) { h.PositiveSpans[0].Offset = 2 }), true},
	} {
		f := newFixture(t, querytest.Options{}, engine.Config{})
		for _, row := range []form{c.a, c.b} {
			batch := new(rows.Batch)
			batch.Add(rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "x"))), 0, row.bits, row.extra)
			f.Write(batch)
		}
		for _, query := range []string{"x", "x @ 0"} {
			_, body := f.ask("query?time=0&query=" + query)
			require.Contains(t, body, `"metric"`, name)
			assert.Equal(t, c.differ, strings.Contains(body, "conflicting values"), "%s: %s", name, body)
		}
	}
}
