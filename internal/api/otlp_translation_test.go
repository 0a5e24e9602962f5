package api_test

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const nowNanos = pcommon.Timestamp(now * 1e6)

func put(attributes pcommon.Map, pairs ...string) {
	for i := 0; i < len(pairs); i += 2 {
		attributes.PutStr(pairs[i], pairs[i+1])
	}
}

// newScope adds a resource with these attributes, and returns its only scope.
func newScope(all pmetric.Metrics, pairs ...string) pmetric.ScopeMetrics {
	resource := all.ResourceMetrics().AppendEmpty()
	put(resource.Resource().Attributes(), pairs...)
	return resource.ScopeMetrics().AppendEmpty()
}

func newMetric(scope pmetric.ScopeMetrics, name string) pmetric.Metric {
	metric := scope.Metrics().AppendEmpty()
	metric.SetName(name)
	return metric
}

// addPoint adds a point of the value 1, with these attributes.
func addPoint(points pmetric.NumberDataPointSlice, pairs ...string) pmetric.NumberDataPoint {
	point := points.AppendEmpty()
	point.SetTimestamp(nowNanos)
	point.SetIntValue(1)
	put(point.Attributes(), pairs...)
	return point
}

func addGauge(scope pmetric.ScopeMetrics, name string, pairs ...string) pmetric.NumberDataPoint {
	return addPoint(newMetric(scope, name).SetEmptyGauge().DataPoints(), pairs...)
}

func addHistogram(scope pmetric.ScopeMetrics, name string) {
	h := newMetric(scope, name).SetEmptyHistogram()
	h.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := h.DataPoints().AppendEmpty()
	point.SetTimestamp(nowNanos)
	point.SetCount(6)
	point.SetSum(2.5)
	point.ExplicitBounds().Append(0.5, 1)
	point.BucketCounts().Append(1, 2, 3)
}

func addExponential(scope pmetric.ScopeMetrics, name string, scale int32) pmetric.ExponentialHistogramDataPoint {
	h := newMetric(scope, name).SetEmptyExponentialHistogram()
	h.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := h.DataPoints().AppendEmpty()
	point.SetTimestamp(nowNanos)
	point.SetScale(scale)
	point.SetCount(7)
	point.SetZeroCount(1)
	point.Positive().SetOffset(-1)
	point.Positive().BucketCounts().Append(0, 1, 0, 2)
	point.Negative().BucketCounts().Append(3)
	return point
}

// translate sends metrics, and returns each saved row as text, and what the reply says was rejected.
func (f *front) translate(t *testing.T, all pmetric.Metrics) (saved []string, rejected pmetricotlp.ExportPartialSuccess) {
	body, err := pmetricotlp.NewExportRequestFromMetrics(all).MarshalProto()
	require.NoError(t, err)
	w := f.post("/otlp/v1/metrics", body, "Content-Type", "application/x-protobuf")
	requireReply(t, w, http.StatusOK)
	response := pmetricotlp.NewExportResponse()
	require.NoError(t, response.UnmarshalProto(w.Body.Bytes()))
	for _, row := range f.saved {
		extra, err := rows.DecodeExtra(row.Extra)
		require.NoError(t, err)
		var shown any = math.Float64frombits(row.Value)
		if row.Value == value.StaleNaN {
			shown = "stale"
		} else if extra.Histogram != nil {
			shown = extra.Histogram
		}
		saved = append(saved, fmt.Sprint(rows.DecodeLabels(row.Labels), " ", shown))
	}
	return saved, response.PartialSuccess()
}

func TestOTLPPointsOfEveryKind(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all)
	addGauge(scope, "g").SetDoubleValue(0.5)
	addGauge(scope, "gone").SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(true))
	addHistogram(scope, "h")
	addExponential(scope, "e", 0).SetZeroThreshold(0.25)
	addExponential(scope, "fine", 20)
	summary := newMetric(scope, "s").SetEmptySummary().DataPoints().AppendEmpty()
	summary.SetTimestamp(nowNanos)
	summary.SetCount(2)
	summary.SetSum(3)
	summary.QuantileValues().AppendEmpty().SetQuantile(0.99)

	saved, rejected := newFront(api.Config{}).translate(t, all)
	require.Empty(t, rejected.ErrorMessage())
	require.Equal(t, []string{
		`{__name__="g"} 0.5`,
		`{__name__="gone"} stale`,
		`{__name__="h_sum"} 2.5`,
		`{__name__="h_count"} 6`,
		`{__name__="h_bucket", le="0.5"} 1`,
		`{__name__="h_bucket", le="1"} 3`,
		`{__name__="h_bucket", le="+Inf"} 6`,
		`{__name__="e"} {count:7, sum:0, [-2,-1):3, [-0.25,0.25]:1, (1,2]:1, (4,8]:2}`,
		`{__name__="fine"} {count:7, sum:0, [-1.0027112750502025,-1):3, [-1e-128,1e-128]:1, (1,1.0027112750502025]:3}`,
		`{__name__="s_sum"} 3`,
		`{__name__="s_count"} 2`,
		`{__name__="s", quantile="0.99"} 0`,
	}, saved)
}

func TestABadOTLPPointCostsNoOther(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all)
	sum := newMetric(scope, "n").SetEmptySum()
	sum.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	addPoint(sum.DataPoints(), "", "x")
	addPoint(sum.DataPoints(), "?!", "x")
	sum.DataPoints().AppendEmpty().SetTimestamp(nowNanos)
	for i := range 997 {
		addPoint(sum.DataPoints(), "i", strconv.Itoa(i)).Exemplars().AppendEmpty()
	}
	addExponential(scope, "coarse", -5)
	addGauge(scope, "...")

	saved, rejected := newFront(api.Config{}).translate(t, all)
	require.Len(t, saved, 997)
	require.EqualValues(t, 5, rejected.RejectedDataPoints())
	require.Contains(t, rejected.ErrorMessage(), "an attribute whose name has no letter or digit")
	require.Contains(t, rejected.ErrorMessage(), "a point with no value")
}

func TestOTLPCountsRejectedPointsAndNotTheirRows(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all, "os.type", "linux")
	addGauge(scope, "g")
	addHistogram(scope, "h")
	saved, rejected := limitedFront(t, "default: {active_series: 1}").translate(t, all)
	require.Len(t, saved, 1)
	require.EqualValues(t, 1, rejected.RejectedDataPoints())
	require.Contains(t, rejected.ErrorMessage(), "active_series: 6")
}

func TestDifferentOTLPSourcesAreDifferentSeries(t *testing.T) {
	all := pmetric.NewMetrics()
	for _, text := range []string{"a", "b", "c"} {
		addGauge(newScope(all, "host.name", text), "n")
		addGauge(newScope(all, "service.name", "shop", "host.name", text), "n")
		addGauge(newScope(all, "service.name", "shop", "service.instance.id", "localhost", "host.name", text), "n")
		addGauge(newScope(all, "host.name", "a", "process.pid", text), "n")
		addGauge(newScope(all, "service.namespace", text), "n")
		addGauge(newScope(all, "?!", text), "n")
		addGauge(newScope(all, "service.name", "shop"), "n", "job", text)
		for _, set := range []func(pmetric.ScopeMetrics){
			func(s pmetric.ScopeMetrics) { s.Scope().SetName(text) },
			func(s pmetric.ScopeMetrics) { s.Scope().SetVersion(text) },
			func(s pmetric.ScopeMetrics) { s.SetSchemaUrl(text) },
			func(s pmetric.ScopeMetrics) { s.Scope().Attributes().PutStr("pool", text) },
		} {
			scope := newScope(all)
			set(scope)
			addGauge(scope, "n")
		}
	}
	f := newFront(api.Config{})
	saved, rejected := f.translate(t, all)
	require.Empty(t, rejected.ErrorMessage())
	require.Contains(t, saved, `{__name__="n", exported_job="a", job="shop"} 1`)
	series := map[string]bool{}
	for _, row := range f.saved {
		if rows.LabelValue(row.Labels, rows.MetricName) == "n" {
			series[row.Labels] = true
		}
	}
	require.Len(t, series, all.DataPointCount())
}

func TestOneOTLPSourceIsOneSeries(t *testing.T) {
	all := pmetric.NewMetrics()
	addGauge(newScope(all, "host.name", "a", "os.type", "linux"), "n")
	addGauge(newScope(all, "os.type", "linux", "unset", "", "host.name", "a"), "n")
	addGauge(newScope(all, "service.namespace", "eu", "service.name", "shop", "service.instance.id", "1"), "n")
	saved, _ := newFront(api.Config{}).translate(t, all)
	require.Equal(t, `{__name__="n", instance="1", job="eu/shop"} 1`, saved[0])
	require.Equal(t, saved[1:3], saved[3:])

	repeating := pmetric.NewMetrics()
	addGauge(newScope(repeating, "host.name", "a", "os.type", "linux"), "n", "host.name", "a")
	alone, _ := newFront(api.Config{}).translate(t, repeating)
	require.Equal(t, saved[1:3], alone)
}

func TestOTLPNamesKeepTheirLetters(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all)
	addGauge(scope, "cpu.订单", "地区", "a", "größe.X", "b")
	addGauge(scope, "cpu.退款")
	addGauge(scope, "गिनती—X")
	addGauge(scope, "5xx..rate", "a.b", "1", "a_b", "2", "_c", "3", "4d", "4")
	counter := newMetric(scope, "total.时间")
	counter.SetUnit("s")
	counter.SetEmptySum().SetIsMonotonic(true)
	counter.Sum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	addPoint(counter.Sum().DataPoints())

	saved, _ := newFront(api.Config{}).translate(t, all)
	require.Equal(t, []string{
		`{__name__="cpu_订单", "größe_X"="b", "地区"="a"} 1`,
		`{__name__="cpu_退款"} 1`,
		`{__name__="गिनती_X"} 1`,
		`{__name__="_5xx_rate", a_b="1;2", key_4d="4", key_c="3"} 1`,
		`{__name__="时间_seconds_total"} 1`,
	}, saved)
}

// A point over a limit is found only when its chunk is settled, and others at once.
func TestOTLPCountsEachRejectedPointOnceWheneverItIsFound(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all)
	addGauge(scope, "g")
	for i := range 100 {
		addHistogram(scope, "h"+strconv.Itoa(i))
		if i%40 == 0 {
			addExponential(scope, "coarse", -5)
		}
	}
	saved, rejected := limitedFront(t, "default: {active_series: 1}").translate(t, all)
	require.Len(t, saved, 1)
	require.EqualValues(t, 103, rejected.RejectedDataPoints())
}
