package parse

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// maxOTLPDepth bounds the nesting of messages, which the decoder follows
	// by recursion.
	maxOTLPDepth = 64
	// What the decoder may allocate for one message: down to a data point, and
	// below that, where there are only attributes.
	otlpPointDepth       = 4
	otlpPointMemoryBytes = 256
	otlpFieldMemoryBytes = 64
	// otlpMemoryFactor, per byte of the body, covers strings and packed numbers.
	otlpMemoryFactor = 8
)

// translation is what Prometheus does by default.
var translation = translator.Settings{
	AddMetricSuffixes:                    true,
	LabelNameUnderscoreSanitization:      true,
	LabelNamePreserveMultipleUnderscores: true,
}

// OTLP collects the rows of an OTLP metrics request, in JSON or protobuf.
func (c *Collector) OTLP(ctx context.Context, body []byte, isJSON bool) error {
	request := pmetricotlp.NewExportRequest()
	decode, estimate := request.UnmarshalProto, protobufMemory
	if isJSON {
		decode, estimate = request.UnmarshalJSON, jsonMemory
	}
	memory, err := estimate(body)
	if err == nil {
		if c.charge(memory + otlpMemoryFactor*len(body)); c.err != nil {
			return c.err
		}
		err = decode(body)
	}
	if err != nil {
		return fmt.Errorf("not an OTLP metrics request: %w", err)
	}

	metrics := request.Metrics()
	for _, resource := range metrics.ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			scope.Metrics().RemoveIf(c.screenMetric)
		}
	}
	_, err = translator.NewPrometheusConverter(appender{c}).FromMetrics(ctx, metrics, translation)
	if stop := errors.Join(c.finish(), ctx.Err()); stop != nil {
		return stop
	}
	if err != nil {
		// The translator skips the rest of a metric that it fails on, and does
		// not say how many points that was.
		c.rejects.add(Untranslatable, 1, func() string { return fmt.Sprintf("%.500s", err) })
	}
	return nil
}

// screenMetric rejects the points that must not reach the translator, and
// reports whether none is left.
//
// Deltas cannot be rows: two equal ones in a millisecond would collapse. And
// the translator writes target_info every few minutes between the first and
// last point, so one point dated 1970 would make millions of rows.
func (c *Collector) screenMetric(m pmetric.Metric) bool {
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		return screenPoints(c, m, cumulative, m.Gauge().DataPoints())
	case pmetric.MetricTypeSum:
		return screenPoints(c, m, m.Sum().AggregationTemporality(), m.Sum().DataPoints())
	case pmetric.MetricTypeHistogram:
		return screenPoints(c, m, m.Histogram().AggregationTemporality(), m.Histogram().DataPoints())
	case pmetric.MetricTypeExponentialHistogram:
		return screenPoints(c, m, m.ExponentialHistogram().AggregationTemporality(), m.ExponentialHistogram().DataPoints())
	case pmetric.MetricTypeSummary:
		return screenPoints(c, m, cumulative, m.Summary().DataPoints())
	}
	return true
}

type point interface{ Timestamp() pcommon.Timestamp }

type points[P point] interface {
	Len() int
	RemoveIf(func(P) bool)
}

func screenPoints[P point](c *Collector, m pmetric.Metric, temporality pmetric.AggregationTemporality, all points[P]) bool {
	if temporality != pmetric.AggregationTemporalityCumulative {
		c.rejects.add(Untranslatable, all.Len(), func() string {
			return fmt.Sprintf("metric %.60q has %s temporality: send cumulative, or convert with the collector's deltatocumulative processor", m.Name(), temporality)
		})
		return true
	}
	all.RemoveIf(func(p P) bool {
		t := int64(p.Timestamp() / 1e6)
		if c.rules.MinTime <= t && t <= c.rules.MaxTime {
			return false
		}
		c.beginLabels()
		c.addLabel(rows.MetricName, m.Name())
		c.startSeries()
		c.rejectTime(t)
		return true
	})
	return all.Len() == 0
}

// appender hands the translator's output to a collector.
type appender struct{ *Collector }

func (appender) Commit() error   { return nil }
func (appender) Rollback() error { return nil }

// Append drops the start time, as Prometheus does by default. Were it kept,
// every row from OTLP would carry an extra.
func (a appender) Append(_ storage.SeriesRef, set labels.Labels, _, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, _ storage.AOptions) (storage.SeriesRef, error) {
	a.beginLabels()
	set.Range(func(l labels.Label) { a.addLabel(l.Name, l.Value) })
	a.startSeries()
	if h != nil || fh != nil {
		a.addHistogram(t, rows.Extra{Histogram: h, FloatHistogram: fh})
	} else {
		a.add(t, math.Float64bits(v), "")
	}
	return 0, a.err
}

// protobufMemory bounds what decoding allocates for messages, which is up to a
// hundred times their size. It needs no schema: whatever could be a message is
// counted as one.
func protobufMemory(body []byte) (int, error) {
	memory, tooDeep := 0, false
	var walk func(buf []byte, depth int)
	walk = func(buf []byte, depth int) {
		tooDeep = tooDeep || depth > maxOTLPDepth
		for m := (message{rest: buf}); !tooDeep && m.next(); {
			if m.tag&7 != wireBytes {
				continue
			}
			if depth <= otlpPointDepth {
				memory += otlpPointMemoryBytes
			} else {
				memory += otlpFieldMemoryBytes
			}
			walk(m.bytes, depth+1)
		}
	}
	if walk(body, 0); tooDeep {
		return 0, fmt.Errorf("messages are nested past the limit of %d", maxOTLPDepth)
	}
	return memory, nil
}

// jsonMemory is protobufMemory for JSON, where validating bounds the nesting.
func jsonMemory(body []byte) (int, error) {
	if !json.Valid(body) {
		return 0, errors.New("the body is not valid JSON")
	}
	return otlpPointMemoryBytes * bytes.Count(body, []byte("{")), nil
}
