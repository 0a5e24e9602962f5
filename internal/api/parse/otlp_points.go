package parse

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// leastZeroThreshold is the width that Prometheus gives the zero bucket of an exponential histogram.
const leastZeroThreshold = 1e-128

// point is what all kinds of OTLP data point have.
type point interface {
	Attributes() pcommon.Map
	Timestamp() pcommon.Timestamp
	Flags() pmetric.DataPointFlags
}

func millis(p point) int64 { return int64(p.Timestamp() / 1e6) }

func (t *translator) addMetric(m pmetric.Metric) {
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		addPoints(t, m, cumulative, m.Gauge().DataPoints().All(), t.addNumber)
	case pmetric.MetricTypeSum:
		addPoints(t, m, m.Sum().AggregationTemporality(), m.Sum().DataPoints().All(), t.addNumber)
	case pmetric.MetricTypeHistogram:
		addPoints(t, m, m.Histogram().AggregationTemporality(), m.Histogram().DataPoints().All(), t.addBuckets)
	case pmetric.MetricTypeExponentialHistogram:
		h := m.ExponentialHistogram()
		addPoints(t, m, h.AggregationTemporality(), h.DataPoints().All(), t.addExponential)
	case pmetric.MetricTypeSummary:
		addPoints(t, m, cumulative, m.Summary().DataPoints().All(), t.addSummary)
	default: // the decoder has skipped its points, however many they were
		t.point++
		t.rejectPoint(m.Name(), "no data of a known type")
	}
}

// addPoints adds or rejects each point of a metric by itself, so that a bad one costs no other.
func addPoints[P point](
	t *translator, m pmetric.Metric, temporality pmetric.AggregationTemporality,
	points iter.Seq2[int, P], addRows func(name string, p P),
) {
	name, err := metricName(m)
	if err != nil {
		err = errors.New("no letter or digit in its name")
	}
	// Deltas cannot be rows: two equal ones in a millisecond would collapse.
	if temporality != pmetric.AggregationTemporalityCumulative {
		err = fmt.Errorf("%s temporality: send cumulative, or convert with the collector's deltatocumulative processor",
			temporality)
	}
	if err == nil {
		t.addMetricMetadata(name, m)
	}
	ofMetric := t.ofScope.and(m.Name(), m.Unit(), m.Type().String())
	if m.Type() == pmetric.MetricTypeSum && m.Sum().IsMonotonic() {
		ofMetric = ofMetric.and("monotonic")
	}
	var add func(p P, mayWait bool)
	add = func(p P, mayWait bool) {
		if t.err = cmp.Or(t.err, t.ctx.Err()); t.err != nil {
			return
		}
		t.point++
		if err != nil {
			t.rejectPoint(m.Name(), err.Error())
		} else if repeats := t.readAttributes(ofMetric, p); repeats && mayWait {
			t.later = append(t.later, func() { add(p, false) })
		} else if t.beginPoint(name, p) {
			addRows(name, p)
		}
	}
	for _, p := range points {
		add(p, true)
	}
}

// readAttributes makes p the current point, and reports whether one of its attributes only repeats a label of its source.
func (t *translator) readAttributes(ofMetric stream, p point) (repeats bool) {
	sent := sortedAttributes(t.attributes[:0], p.Attributes())
	t.ofPoint = ofMetric.andAttributes(sent).andTypes(p.Attributes())
	t.attributes = t.toLabels(sent, "")
	t.mergeLabels()
	return len(t.merged) < len(t.source)+len(t.attributes)
}

// countRejected counts the current point, which has lost its row before that was settled.
// The earlier points are settled first, since points are counted in order.
func (t *translator) countRejected() {
	t.settle()
	t.rejects.addPoint(t.point)
}

// beginPoint admits the current point, or rejects it and returns false.
func (t *translator) beginPoint(name string, p point) bool {
	if len(t.attributes) > 0 && t.attributes[0].Name == "" {
		t.rejectPoint(name, "a point with an attribute whose name has no letter or digit")
		return false
	}
	t.markOwnLabels()
	at := millis(p)
	if at < t.limits.MinTime || at > t.limits.MaxTime {
		t.startPointSeries(name, labels.Label{})
		t.rejectTime(at)
		t.countRejected()
		return false
	}
	t.noteTarget(at)
	return true
}

func (t *translator) rejectPoint(metric, fault string) {
	t.rejects.add(Untranslatable, 1, func() string { return fmt.Sprintf("metric %.60q has %s", metric, fault) })
	t.countRejected()
}

// addRow adds one float of a point. It drops the start time, as Prometheus does
// by default. Were that kept, every row from OTLP would carry an extra.
func (t *translator) addRow(name string, part labels.Label, p point, v float64) (added bool) {
	if t.err != nil {
		return false
	}
	bits := math.Float64bits(v)
	if p.Flags().NoRecordedValue() {
		bits = value.StaleNaN
	}
	if added = t.startOwnSeries(name, part); added {
		t.add(millis(p), bits, "")
	}
	return added
}

func (t *translator) addNumber(name string, p pmetric.NumberDataPoint) {
	if p.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !p.Flags().NoRecordedValue() {
		t.rejectPoint(name, "a point with no value")
		return
	}
	v := p.DoubleValue()
	if p.ValueType() == pmetric.NumberDataPointValueTypeInt {
		v = float64(p.IntValue())
	}
	if t.addRow(name, labels.Label{}, p, v) {
		t.addPointExemplars(p.Exemplars(), math.Inf(-1), math.Inf(1))
	}
}

// addBuckets adds a histogram with explicit bounds, as the series of a classic one.
func (t *translator) addBuckets(name string, p pmetric.HistogramDataPoint) {
	if p.HasSum() {
		t.addRow(name+"_sum", labels.Label{}, p, p.Sum())
	}
	t.addRow(name+"_count", labels.Label{}, p, float64(p.Count()))
	bucket, below := name+"_bucket", uint64(0)
	lower := math.Inf(-1)
	addBucket := func(upper float64, count uint64) {
		if t.addRow(bucket, numberLabel("le", upper), p, float64(count)) {
			t.addPointExemplars(p.Exemplars(), lower, upper)
		}
		lower = upper
	}
	for i := range min(p.ExplicitBounds().Len(), p.BucketCounts().Len()) {
		below += p.BucketCounts().At(i)
		if bound := p.ExplicitBounds().At(i); !math.IsInf(bound, 1) {
			addBucket(bound, below)
		}
	}
	addBucket(math.Inf(1), p.Count())
}

func (t *translator) addSummary(name string, p pmetric.SummaryDataPoint) {
	t.addRow(name+"_sum", labels.Label{}, p, p.Sum())
	t.addRow(name+"_count", labels.Label{}, p, float64(p.Count()))
	for _, q := range p.QuantileValues().All() {
		t.addRow(name, numberLabel("quantile", q.Quantile()), p, q.Value())
	}
}

func numberLabel(name string, number float64) labels.Label {
	return labels.Label{Name: name, Value: strconv.FormatFloat(number, 'f', -1, 64)}
}

// addExponential adds an exponential histogram as a native one.
func (t *translator) addExponential(name string, p pmetric.ExponentialHistogramDataPoint) {
	if p.Flags().NoRecordedValue() {
		t.addRow(name, labels.Label{}, p, 0)
		return
	}
	if p.Scale() < histogram.ExponentialSchemaMin {
		t.rejectPoint(name, fmt.Sprintf("a point of scale %d, and the least is %d", p.Scale(), histogram.ExponentialSchemaMin))
		return
	}
	h := &histogram.Histogram{
		Schema: p.Scale(), Count: p.Count(), Sum: p.Sum(),
		ZeroCount: p.ZeroCount(), ZeroThreshold: max(p.ZeroThreshold(), leastZeroThreshold),
	}
	var positive, negative error
	h.PositiveSpans, h.PositiveBuckets, positive = nativeBuckets(p.Scale(), p.Positive())
	h.NegativeSpans, h.NegativeBuckets, negative = nativeBuckets(p.Scale(), p.Negative())
	if err := cmp.Or(positive, negative); err != nil {
		t.rejectPoint(name, "a point that cannot be stored: "+err.Error())
		return
	}
	if !t.startOwnSeries(name, labels.Label{}) {
		return
	}
	before := t.rejects.Len()
	t.addHistogram(millis(p), rows.Extra{Histogram: h})
	if t.rejects.Len() > before {
		t.countRejected()
	} else {
		t.addPointExemplars(p.Exemplars(), math.Inf(-1), math.Inf(1))
	}
}

// nativeBuckets lists the buckets that are not empty, each as the difference from the one before.
func nativeBuckets(scale int32, buckets pmetric.ExponentialHistogramDataPointBuckets) (spans []histogram.Span, deltas []int64, _ error) {
	// OTLP numbers a bucket by its lower bound, and Prometheus by its upper.
	skipped, previous := buckets.Offset()+1, int64(0)
	for i, count := range buckets.BucketCounts().All() {
		if count == 0 {
			skipped++
			continue
		}
		index := int64(buckets.Offset()) + 1 + int64(i) // a span's offset could overflow
		if err := rows.CheckBuckets(scale, index, index); err != nil {
			return nil, nil, err
		}
		if skipped != 0 || len(spans) == 0 {
			spans = append(spans, histogram.Span{Offset: skipped})
		}
		spans[len(spans)-1].Length++
		deltas = append(deltas, int64(count)-previous)
		skipped, previous = 0, int64(count)
	}
	return spans, deltas, nil
}
