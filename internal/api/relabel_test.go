package api_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestDroppedRowsSucceedInEveryProtocolAndUseNoQuota(t *testing.T) {
	f := limitedFront(t, `default: {drop_series: ['{request_id!=""}'], active_series: 1, rows_per_second: 1, burst_rows: 5}`)
	var flood []prompb.TimeSeries
	for i := range 1000 {
		flood = append(flood, one(now, "hits", "request_id", fmt.Sprint(i)))
	}
	requireReply(t, f.write(v1(t, flood...)), http.StatusNoContent)
	requireReply(t, f.post("/api/v1/import", fmt.Appendf(nil, `{"metric":{"__name__":"hits","request_id":"x"},"values":[1],"timestamps":[%d]}`, now)), http.StatusNoContent)

	reply := f.write(compressed(t, &writev2.Request{
		Symbols: []string{"", "__name__", "hits", "request_id", "x"},
		Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Value: 1, Timestamp: now}}},
			{LabelsRefs: []uint32{1, 2, 3, 4}, Exemplars: []writev2.Exemplar{{LabelsRefs: []uint32{3, 4}, Value: 1, Timestamp: now}}},
		},
	}), "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
	requireReply(t, reply, http.StatusNoContent)
	require.Equal(t, "1", reply.Header().Get("X-Prometheus-Remote-Write-Samples-Written"))
	require.Equal(t, "1", reply.Header().Get("X-Prometheus-Remote-Write-Exemplars-Written"))

	all := pmetric.NewMetrics()
	addGauge(newScope(all), "hits", "request_id", "x")
	saved, rejected := f.translate(t, all)
	require.Empty(t, saved)
	require.Zero(t, rejected.RejectedDataPoints())

	requireReply(t, f.write(v1(t, append(flood, one(now, "up"))...)), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up")}, f.saved)
}

// The model below is written out by hand for this one relabelling.
func TestDrawnSeriesAreStoredAsTheRelabellingSays(t *testing.T) {
	const file = `default:
  drop_series: ['a{zone="x"}']
  metric_relabel_configs:
  - {source_labels: [__name__, zone], regex: 'b;y', action: drop}
  - {source_labels: [zone], regex: 'z', target_label: version, replacement: 1.0}
  - {source_labels: [__name__], regex: 'c', target_label: zone, replacement: ""}
  drop_labels: [pod]
  label_value_bytes: 5`
	rapid.Check(t, func(rt *rapid.T) {
		f := limitedFront(t, file)
		var sent []prompb.TimeSeries
		var want []rowstest.Row
		for i := range rapid.IntRange(1, 200).Draw(rt, "series") {
			pick := func(values ...string) string { return rapid.SampledFrom(values).Draw(rt, "") }
			metric, zone, id := pick("a", "b", "c"), pick("", "x", "y", "z"), fmt.Sprint(i)
			s := one(now, metric, "i", id, "zone", zone, "pod", pick("", "too long"))
			if rapid.Bool().Draw(rt, "unsorted") {
				slices.Reverse(s.Labels)
			}
			if sent = append(sent, s); metric+zone == "ax" || metric+zone == "by" {
				continue
			}
			stored := []string{"i", id}
			if zone == "z" {
				stored = append(stored, "version", "1.0")
			}
			if zone != "" && metric != "c" {
				stored = append(stored, "zone", zone)
			}
			want = append(want, row(now, metric, stored...))
		}
		require.Equal(rt, http.StatusNoContent, f.write(v1(t, sent...)).Code)
		require.Equal(rt, want, f.saved)
	})
}

func TestRulesReadTheTenantsNameAsInMimir(t *testing.T) {
	tenant := row(now, "up").Tenant
	f := limitedFront(t, "default: {metric_relabel_configs: [{source_labels: [__meta_tenant_id], target_label: team, action: keepequal}]}")
	requireReply(t, f.write(v1(t, one(now, "up", "team", tenant), one(now, "up", "team", "x", "__meta_tenant_id", "x"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up", "team", tenant)}, f.saved)

	f = limitedFront(t, "default: {metric_relabel_configs: [{source_labels: [__meta_tenant_id], target_label: team}]}")
	requireReply(t, f.write(v1(t, one(now, "up", "__meta_tenant_id", "x"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up", "team", tenant)}, f.saved)
}

func TestARelabellingMergesNoSeriesInSilence(t *testing.T) {
	f := limitedFront(t, "default: {drop_labels: [pod]}")
	requireReply(t, f.write(v1(t, one(now, "up", "pod", "a"), one(now, "up", "pod", "b"))), http.StatusBadRequest, "saved 1 rows", "merged_series: 1")
	requireReply(t, f.write(v1(t, one(now+1, "up", "pod", "b"))), http.StatusBadRequest, "merged_series: 1")
	requireReply(t, f.write(v1(t, one(now+1, "up"))), http.StatusBadRequest, "merged_series: 1")
	requireReply(t, f.write(v1(t, one(now+2, "up", "pod", "a"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up"), row(now+2, "up")}, f.saved)
}

func TestAStaleMarkerEndsNoSuccessorsSeries(t *testing.T) {
	f := limitedFront(t, "default: {drop_labels: [pod]}")
	marker := func(at int64, pod string) prompb.TimeSeries {
		s := one(at, "up", "pod", pod)
		s.Samples[0].Value = math.Float64frombits(value.StaleNaN)
		return s
	}
	requireReply(t, f.write(v1(t, one(now, "up", "pod", "a"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, marker(now+1, "a"), one(now+1, "up", "pod", "b"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, one(now+2, "up", "pod", "c"))), http.StatusNoContent)
	requireReply(t, f.write(v1(t, marker(now+3, "b"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up"), row(now+1, "up"), row(now+2, "up")}, f.saved)
	requireReply(t, f.write(v1(t, marker(now+4, "c"))), http.StatusNoContent)
	require.Len(t, f.saved, 4)
}

func TestRulesKeepTheServersOfAPairApart(t *testing.T) {
	f := limitedFront(t, "default: {metric_relabel_configs: [{action: labelkeep, regex: __name__}]}")
	requireReply(t, f.write(v1(t, one(now, "up", "__replica__", "a", "job", "x"), one(now, "up", "__replica__", "b", "job", "x"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up", "__replica__", "a"), row(now, "up", "__replica__", "b")}, f.saved)
}

func TestARejectionQuotesNothingThatAListDrops(t *testing.T) {
	f, ahead := limitedFront(t, "default: {drop_series: [private], drop_labels: [email]}"), now+time.Hour.Milliseconds()
	requireReply(t, f.write(v1(t, one(ahead, "private", "email", "ann"))), http.StatusNoContent)
	reply := f.write(v1(t, one(ahead, "up", "email", "ann")))
	requireReply(t, reply, http.StatusBadRequest, "too_new")
	require.NotContains(t, reply.Body.String(), "email")
}

func TestARelabellingRepairsNoSeriesThatIsInvalid(t *testing.T) {
	f := limitedFront(t, "default: {metric_relabel_configs: [{source_labels: [gone], regex: 'yes', target_label: __name__, replacement: ''}]}")
	twice := one(now, "up", "job", "a")
	twice.Labels = append(twice.Labels, prompb.Label{Name: "job", Value: "b"})
	requireReply(t, f.write(v1(t, twice, prompb.TimeSeries{Samples: twice.Samples}, one(now, "up", "gone", "yes"))), http.StatusBadRequest, "bad_labels: 3")
}

func TestOnlyAConfirmedRelabellingDropsARow(t *testing.T) {
	f, node := laggingFront(t, "default: {}")
	node.own, node.standing = map[quota.Limit]quota.Value{quota.DropSeries: `["bad"]`}, quota.Old
	both := v1(t, one(now, "bad"), one(now, "good"))
	requireReply(t, f.write(both), http.StatusServiceUnavailable, "cannot confirm")
	requireReply(t, f.post("/api/v1/import", fmt.Appendf(nil, `{"metric":{"__name__":"bad"},"values":[1],"timestamps":[%d]}`, now)), http.StatusServiceUnavailable)
	requireReply(t, f.write(v1(t, one(now, "good"))), http.StatusNoContent)

	node.standing = quota.Confirmed // and the cluster has ended it
	requireReply(t, f.write(both), http.StatusServiceUnavailable, "has just changed")
	requireReply(t, f.write(both), http.StatusNoContent)
	require.Contains(t, f.saved, row(now, "bad"))
}

func TestANodeThatKnowsNoListsStoresNothing(t *testing.T) {
	f, node := laggingFront(t, "default: {}")
	node.standing = quota.Unread
	requireReply(t, f.write(v1(t, one(now, "private"))), http.StatusServiceUnavailable, "read the tenants' limits")
	requireReply(t, f.post("/api/v1/import", fmt.Appendf(nil, `{"metric":{"__name__":"private"},"values":[1],"timestamps":[%d]}`, now)), http.StatusServiceUnavailable)
	require.Empty(t, f.saved)
}

func TestAFilesListDropsNoRowThatACommandMayHaveSpared(t *testing.T) {
	f, node := laggingFront(t, "default: {drop_series: [debug]}")
	node.latest = map[quota.Limit]quota.Value{quota.DropSeries: "[]"}
	for _, node.standing = range []quota.Standing{quota.Unread, quota.Old, quota.Confirmed} {
		requireReply(t, f.write(v1(t, one(now, "debug"))), http.StatusServiceUnavailable)
	}
	requireReply(t, f.write(v1(t, one(now, "debug"))), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "debug")}, f.saved)
}

func TestOneMetricsLimitLeavesTheOthersTheirRoom(t *testing.T) {
	f := limitedFront(t, "default: {max_global_series_per_metric: 10, active_series: 25}")
	requireReply(t, f.write(v1(t, many("flood", 100)...)), http.StatusBadRequest, "saved 10 rows", "max_global_series_per_metric=10")
	requireReply(t, f.write(v1(t, slices.Concat(many("flood", 10), many("good", 10))...)), http.StatusNoContent)
	reply := f.write(v1(t, many("late", 10)...))
	requireReply(t, reply, http.StatusBadRequest, "saved 5 rows", "active_series=25")
	require.NotContains(t, reply.Body.String(), "per_metric")
}
