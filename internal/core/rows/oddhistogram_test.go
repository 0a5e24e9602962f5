package rows_test

import (
	"errors"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// drawOdd returns a histogram that Prometheus finds valid, and its counts by index, which both signs share.
func drawOdd(t *rapid.T, schema int32, threshold float64) (*histogram.FloatHistogram, map[int64]float64) {
	h, counts := &histogram.FloatHistogram{Schema: schema, ZeroThreshold: threshold}, map[int64]float64{}
	offsets := rapid.OneOf(rapid.Int32Range(-3, 3), rapid.Int32Range(0, 3), rapid.SampledFrom([]int32{-math.MaxInt32, -rows.MaxBucketIndex, -1075, 1024, rows.MaxBucketIndex, math.MaxInt32 - 3}))
	var index int64
	for range rapid.IntRange(0, 3).Draw(t, "spans") {
		span := histogram.Span{Offset: offsets.Draw(t, "offset"), Length: rapid.Uint32Range(0, 2).Draw(t, "length")}
		h.PositiveSpans, index = append(h.PositiveSpans, span), index+int64(span.Offset)
		for range span.Length {
			counts[index] = float64(rapid.IntRange(0, 9).Draw(t, "count"))
			h.PositiveBuckets, h.Count = append(h.PositiveBuckets, counts[index]), h.Count+2*counts[index]
			index++
		}
	}
	h.NegativeSpans, h.NegativeBuckets = h.PositiveSpans, h.PositiveBuckets
	if h.Validate() != nil {
		return &histogram.FloatHistogram{Schema: schema, ZeroThreshold: threshold}, nil
	}
	return h, counts
}

func TestHistogramsThatAQueryTakesAddUp(t *testing.T) {
	schemas, thresholds := rapid.SampledFrom([]int32{0, 0, 1, -4, 8}), rapid.SampledFrom([]float64{0, 0, 1e-128, 0.5, 1, 3, -1, math.Inf(1)})
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			var sum *histogram.FloatHistogram
			var all []*histogram.FloatHistogram
			var counts []map[int64]float64
			// Where both differ, Prometheus can count a bucket of an ordinary histogram twice.
			schema, threshold, mixSchemas := schemas.Draw(t, "schema"), thresholds.Draw(t, "threshold"), rapid.Bool().Draw(t, "mix schemas")
			for range 3 {
				if mixSchemas {
					schema = schemas.Draw(t, "schema")
				} else {
					threshold = thresholds.Draw(t, "threshold")
				}
				h, byIndex := drawOdd(t, schema, threshold)
				e, err := rows.DecodeForQuery(rows.EncodeExtra(rows.Extra{FloatHistogram: h}))
				if err != nil {
					require.True(t, errors.Is(err, rows.ErrBucketIndex) || errors.Is(err, rows.ErrInfiniteThreshold), err)
					continue
				}
				if all, counts = append(all, h), append(counts, byIndex); sum == nil {
					sum = e.FloatHistogram
				} else {
					_, _, _, err = sum.Add(e.FloatHistogram)
					require.NoError(t, err)
				}
			}
			if sum == nil {
				continue
			}
			want := map[int64]float64{}
			for i, h := range all {
				for index, count := range counts[i] {
					want[(index-1)>>(h.Schema-sum.Schema)+1] += count
				}
			}
			total := sum.ZeroCount
			for side := sum.PositiveBucketIterator(); side.Next(); {
				b := side.At()
				if total += 2 * b.Count; b.Lower > max(sum.ZeroThreshold, 0) && b.Count > 0 {
					require.InDelta(t, want[int64(b.Index)], b.Count, 0, "bucket %d of the sum of %v", b.Index, all)
				}
			}
			require.InDelta(t, sum.Count, total, 0, "the sum of %v is %v", all, sum)
		}
	})
}

func TestEveryFloatHasABucketThatIsInRange(t *testing.T) {
	for schema := int32(-4); schema <= 20; schema++ {
		least, infinity := math.Ceil(math.Ldexp(-1074, int(schema))), math.Ldexp(1024, int(schema))+1
		require.NoError(t, rows.CheckBuckets(schema, int64(least), int64(infinity)))
		require.ErrorIs(t, rows.CheckBuckets(schema, 0, math.MaxInt32+1), rows.ErrBucketIndex)
	}
}
