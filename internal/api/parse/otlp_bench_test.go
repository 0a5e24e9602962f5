package parse_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// BenchmarkOTLP parses one service's request: 900 points of gauges, and 100 of histograms with 10 bounds.
func BenchmarkOTLP(b *testing.B) {
	all := pmetric.NewMetrics()
	resource := all.ResourceMetrics().AppendEmpty()
	for _, key := range []string{"service.name", "service.instance.id", "host.name", "telemetry.sdk.language"} {
		resource.Resource().Attributes().PutStr(key, "some-value")
	}
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName("example.com/instrumentation/http")
	describe := func(attributes pcommon.Map, route int) {
		attributes.PutStr("http.route", "/route/"+strconv.Itoa(route))
		attributes.PutStr("http.request.method", "GET")
		attributes.PutInt("http.response.status_code", 200)
	}
	for i := range 50 {
		metric := scope.Metrics().AppendEmpty()
		metric.SetName("http.server.metric" + strconv.Itoa(i))
		if i%10 != 0 {
			points := metric.SetEmptyGauge().DataPoints()
			for route := range 20 {
				point := points.AppendEmpty()
				point.SetIntValue(1)
				describe(point.Attributes(), route)
			}
			continue
		}
		metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		for route := range 20 {
			point := metric.Histogram().DataPoints().AppendEmpty()
			point.ExplicitBounds().Append(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)
			point.BucketCounts().Append(make([]uint64, 11)...)
			describe(point.Attributes(), route)
		}
	}
	body, err := pmetricotlp.NewExportRequestFromMetrics(all).MarshalProto()
	require.NoError(b, err)

	table, total := rows.NewSeriesTable(0), 0
	for b.Loop() {
		c := parse.NewCollector(table, parse.Limits{Tenant: "a", MaxTime: math.MaxInt64})
		require.NoError(b, c.OTLP(b.Context(), body, false))
		total += c.Len()
		c.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(total), "ns/row")
}
