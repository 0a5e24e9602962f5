// Package rowstest makes rows for tests, and puts them in a form that tests
// can compare.
package rowstest

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Row is one row as a comparable value.
type Row struct {
	Tenant, Labels string
	Time           int64
	Value          uint64
	Extra          string
}

// List returns the rows of a batch in order.
func List(b *rows.Batch) (list []Row) {
	for i, s := range b.Series {
		list = append(list, Row{s.Tenant(), s.Labels(), b.Times[i], b.Values[i], b.Extra(i)})
	}
	return list
}

// Labels encodes a metric name and pairs of label names and values.
func Labels(metric string, pairs ...string) string {
	return rows.EncodeLabels(labels.FromStrings(append([]string{rows.MetricName, metric}, pairs...)...))
}

// Values generates the bits of floats, with the awkward ones well represented.
func Values() *rapid.Generator[uint64] {
	return rapid.OneOf(
		rapid.Uint64(),
		rapid.Map(rapid.Float64(), math.Float64bits),
		rapid.Map(rapid.IntRange(-1000, 1000), func(n int) uint64 { return math.Float64bits(float64(n)) }),
		rapid.SampledFrom([]uint64{
			value.StaleNaN, value.NormalNaN, math.MaxUint64, 1 << 63,
			math.Float64bits(math.Inf(1)), math.Float64bits(math.Inf(-1)),
		}),
	)
}

// Extras generates every kind of extra, the zero one included. Its histograms
// are valid.
func Extras() *rapid.Generator[rows.Extra] {
	return rapid.Custom(func(t *rapid.T) rows.Extra {
		extra := rows.Extra{Start: rapid.OneOf(rapid.Just[int64](0), rapid.Int64()).Draw(t, "start")}
		switch rapid.IntRange(0, 3).Draw(t, "kind") {
		case 2:
			extra.Histogram = drawHistogram(t, 1<<56)
		case 3:
			extra.FloatHistogram = drawHistogram(t, 1<<40).ToFloat(nil).Mul(0.1)
		}
		return extra
	})
}

func drawHistogram(t *rapid.T, maxCount int64) *histogram.Histogram {
	h := &histogram.Histogram{
		CounterResetHint: histogram.CounterResetHint(rapid.IntRange(0, 3).Draw(t, "hint")),
		Sum:              math.Float64frombits(Values().Draw(t, "sum")),
	}
	side := func(offset int32) (spans []histogram.Span, deltas []int64) {
		var previous int64
		for _, count := range rapid.SliceOfN(rapid.Int64Range(0, maxCount), 0, 5).Draw(t, "counts") {
			deltas, previous = append(deltas, count-previous), count
			h.Count += uint64(count)
		}
		if len(deltas) > 0 {
			spans = []histogram.Span{{Offset: offset, Length: uint32(len(deltas))}}
		}
		return spans, deltas
	}
	if rapid.Bool().Draw(t, "custom buckets") {
		h.Schema, h.CustomValues = histogram.CustomBucketsSchema, []float64{-1, 0.005, 0.1, 2.5, 1e30}
		h.PositiveSpans, h.PositiveBuckets = side(0)
		return h
	}
	h.Schema = rapid.Int32Range(-4, 8).Draw(t, "schema")
	h.ZeroThreshold = rapid.Float64Range(0, 1).Draw(t, "zero threshold")
	h.ZeroCount = rapid.Uint64Range(0, 100).Draw(t, "zero count")
	h.Count = h.ZeroCount
	h.PositiveSpans, h.PositiveBuckets = side(-2)
	h.NegativeSpans, h.NegativeBuckets = side(3)
	return h
}

// Batches generates batches over the given series and times.
func Batches[Name rows.Name](series *rapid.Generator[Name], times *rapid.Generator[int64]) *rapid.Generator[*rows.Batch] {
	return rapid.Custom(func(t *rapid.T) *rows.Batch {
		b := new(rows.Batch)
		plain := rapid.Bool().Draw(t, "plain")
		for range rapid.IntRange(0, 30).Draw(t, "rows") {
			v := Values().Draw(t, "value")
			var extra string
			if !plain {
				e := Extras().Draw(t, "extra")
				if extra = rows.EncodeExtra(e); rows.IsHistogram(extra) {
					v = e.Value()
				}
			}
			b.Add(series.Draw(t, "series"), times.Draw(t, "time"), v, extra)
		}
		return b
	})
}
