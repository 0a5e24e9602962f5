package test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAnExplosionIsTracedToItsTenantMetricAndLabel(t *testing.T) {
	const series = 70_000 // more than a node counts at once
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	for i := range 30 {
		f.expect(fmt.Sprint("small-", i), f.Nodes[i%3], "/api/v1/import", numbered("up", 2), http.StatusNoContent)
	}
	f.expect("wild", f.Nodes[0], "/api/v1/import", numbered("by_user", series)+line(`"__name__":"up","job":"api"`, 1), http.StatusNoContent)
	f.expect("broken", f.Nodes[1], "/api/v1/import", line(`"job":"nameless"`, 1), http.StatusBadRequest)
	f.expect("small-7", f.Nodes[2], "/api/v1/query?query=(", "", http.StatusBadRequest)

	for by, name := range map[string]string{"series": "wild", "rejected": "broken", "errors": "small-7"} {
		top := ask[adminapi.Tenants](f, "tenants", "--sort", by, "--top", "2").Tenants
		require.Len(t, top, 2)
		require.Equal(t, name, top[0].Name, by)
	}
	f.expect("", f.Nodes[2], "/metrics/tenants", "", http.StatusOK, `stemma_tenant_active_series{tenant="wild"} 70001`+"\n",
		`stemma_tenant_active_series{tenant="[others]"} 22`+"\n", `stemma_tenant_recent_rejected_rows{tenant="broken"} 1`+"\n",
		"stemma_tenants_active 31\n", "stemma_tenants_count_partial 0\n")
	f.settle(f.Nodes...)
	require.EqualValues(t, series+1, ask[adminapi.Tenants](f, "tenants", "show", "wild").Tenants[0].ActiveSeries, "from parts")

	f.must(f.victim.Kill(f.ctx))
	get := func(call string, phrases ...string) string {
		return f.expect("wild", f.Nodes[1], "/prometheus/api/v1/"+call, "", http.StatusOK, phrases...)
	}
	require.JSONEq(t, `{"label_names_count":3, "label_values_count_total":70003, "cardinality":[
		{"label_name":"i","label_values_count":70000}, {"label_name":"__name__","label_values_count":2}]}`, get("cardinality/label_names?limit=2"))
	require.JSONEq(t, `{"series_count_total":70001, "labels":[
		{"label_name":"__name__","label_values_count":2,"series_count":70001,"cardinality":[{"label_value":"by_user","series_count":70000}]},
		{"label_name":"job","label_values_count":1,"series_count":1,"cardinality":[{"label_value":"api","series_count":1}]}]}`,
		get("cardinality/label_values?label_names[]=job&label_names[]=__name__&limit=1&count_method=active"))
	get("cardinality/label_names?selector="+url.QueryEscape(`{job="api"}`), `"label_values_count_total":2}`)
	get("status/tsdb", `"numSeries":70001`, `"seriesCountByMetricName":[{"name":"by_user","value":70000},{"name":"up","value":1}]`,
		`"seriesCountByLabelValuePair":[{"name":"__name__=by_user","value":70000}`)
	f.expect("", f.Nodes[0], "/metrics/tenants", "", http.StatusOK, "stemma_tenants_count_partial 1\n")

	f.must(f.Nodes[0].Kill(f.ctx))
	f.expect("wild", f.Nodes[1], "/api/v1/cardinality/label_names", "", http.StatusServiceUnavailable)
	get("cardinality/label_names?partial_response=true", `"isPartial":true`, `"warnings":[`)
}
