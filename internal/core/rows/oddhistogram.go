package rows

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// Prometheus's validation lets through some histograms that its PromQL cannot add up.

// ErrNaNThreshold is a histogram that PromQL cannot add to another: it would widen their zero buckets for ever to make them equal.
var ErrNaNThreshold = errors.New("the histogram's zero threshold is NaN")

// ErrInfiniteThreshold is one to which PromQL cannot add the buckets that lie beyond all floats.
var ErrInfiniteThreshold = errors.New("the histogram's zero threshold is infinite")

// MaxBucketIndex is about four times as far from 0 as the bucket of any float, in the finest schema.
const MaxBucketIndex = 1 << 20

// ErrBucketIndex is a bucket beyond that. PromQL subtracts indexes in 32 bits, and would mix up such buckets.
var ErrBucketIndex = errors.New("the histogram has a bucket index out of range")

// layout is the fields that say which buckets a histogram of either kind has.
type layout struct {
	schema        int32
	zeroThreshold float64
	sides         [2][]histogram.Span
}

func (e Extra) layout() (l layout) {
	if h := e.Histogram; h != nil {
		l = layout{h.Schema, h.ZeroThreshold, [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans}}
	} else if h := e.FloatHistogram; h != nil {
		l = layout{h.Schema, h.ZeroThreshold, [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans}}
	}
	return l
}

// CheckLayout refuses a histogram that PromQL cannot take. It need not be valid otherwise.
func (e Extra) CheckLayout() error {
	l := e.layout()
	if math.IsNaN(l.zeroThreshold) {
		return ErrNaNThreshold
	} else if math.IsInf(l.zeroThreshold, 0) {
		return ErrInfiniteThreshold
	}
	for _, spans := range l.sides {
		var next int64
		for _, span := range spans {
			first := next + int64(span.Offset)
			if next = first + int64(span.Length); span.Length == 0 {
				continue
			}
			if err := CheckBuckets(l.schema, first, next-1); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckBuckets refuses the indexes from first to last unless they are within MaxBucketIndex, once they have been
// reduced to a schema that PromQL can read. It passes any of a schema that is not exponential.
func CheckBuckets(schema int32, first, last int64) error {
	if !histogram.IsExponentialSchemaReserved(schema) {
		return nil
	}
	finer := min(max(schema-histogram.ExponentialSchemaMax, 0), 32)
	limit := min(int64(MaxBucketIndex)<<finer, math.MaxInt32)
	for _, index := range [...]int64{first, last} {
		if index < -limit || limit < index {
			return fmt.Errorf("%w: %d is beyond ±%d", ErrBucketIndex, index, limit)
		}
	}
	return nil
}

// DecodeForQuery is DecodeExtra for PromQL. It refuses the histograms of earlier releases that PromQL cannot take,
// and gives another form to those that it would add up wrongly.
func DecodeForQuery(extra string) (Extra, error) {
	e, err := DecodeExtra(extra)
	if err = cmp.Or(err, e.CheckLayout()); err != nil || !e.layout().mayMislead() {
		return e, err
	}
	if e.Histogram != nil {
		e.Histogram, e.FloatHistogram = nil, e.Histogram.ToFloat(nil)
	}
	h := e.FloatHistogram
	h.PositiveSpans, h.NegativeSpans = withoutEmpty(h.PositiveSpans), withoutEmpty(h.NegativeSpans)
	if !h.UsesCustomBuckets() {
		foldIntoZero(h, h.PositiveBucketIterator(), h.PositiveBuckets)
		foldIntoZero(h, h.NegativeBucketIterator(), h.NegativeBuckets)
	}
	return e, nil
}

// mayMislead reports a span with no bucket, which an addition takes to have one, or
// a bucket that may lie within the zero bucket, which an addition drops.
func (l layout) mayMislead() bool {
	for _, spans := range l.sides {
		if slices.ContainsFunc(spans, func(s histogram.Span) bool { return s.Length == 0 }) {
			return true
		}
		if len(spans) > 0 && histogram.IsExponentialSchema(l.schema) &&
			math.Exp2(math.Ldexp(float64(spans[0].Offset)-1, -int(l.schema))) <= max(l.zeroThreshold, 0) { // the first one's lower bound
			return true
		}
	}
	return false
}

// withoutEmpty drops the spans that have no bucket, in place.
func withoutEmpty(spans []histogram.Span) []histogram.Span {
	kept := spans[:0]
	var skipped int32 // it may overflow on the way to an offset that fits
	for _, span := range spans {
		if skipped += span.Offset; span.Length > 0 {
			kept, skipped = append(kept, histogram.Span{Offset: skipped, Length: span.Length}), 0
		}
	}
	return kept
}

// foldIntoZero moves to the zero bucket the counts of one side's buckets that lie wholly within it.
func foldIntoZero(h *histogram.FloatHistogram, side histogram.BucketIterator[float64], counts []float64) {
	for i := 0; side.Next(); i++ {
		if b := side.At(); max(b.Upper, -b.Lower) > max(h.ZeroThreshold, 0) {
			return
		}
		h.ZeroCount, counts[i] = h.ZeroCount+counts[i], 0
	}
}
