package test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

func TestAQueryAcrossTenantsLabelsEachAndKeepsToItsDeletion(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	for name, value := range map[string]int{"a": 1, "annex": 20, "b": 300, "unasked": 4000} {
		f.expect(name, f.Nodes[0], "/api/v1/import", line(`"__name__":"up"`, value), http.StatusNoContent)
	}
	f.expect("b", f.Nodes[0], "/api/v1/import", line(`"__name__":"forged","__tenant_id__":"a"`, 1), http.StatusNoContent)
	get := func(call, text string, phrases ...string) string {
		t.Helper()
		return f.expect("b|annex|a|b", f.Nodes[1], "/api/v1/"+call+url.QueryEscape(text), "", http.StatusOK, phrases...)
	}
	now := time.Now().Unix()
	get("query?query=", `sum(up)`, `"321"]`)
	get(fmt.Sprintf("query_range?start=%d&end=%d&step=1&query=", now-1, now), `sum(max_over_time(up[5m]))`, `"321"],[`)
	get("query?query=", `sum(up{__tenant_id__=~"a.*"})`, `"21"]`)
	get("query?query=", `up > 100`, `[{"metric":{"__name__":"up","__tenant_id__":"b"}`)
	get("series?match[]=", `{original___tenant_id__="a"}`, `[{"__name__":"forged","__tenant_id__":"b","original___tenant_id__":"a"}]`)
	get("labels?match[]=", `up`, `["__name__","__tenant_id__"]`)
	get("label/__tenant_id__/values", "", `["a","annex","b"]`)
	get("label/__name__/values?match[]=", `{__tenant_id__="a"}`, `["up"]`)
	get("export?match[]=", `up`, `"__tenant_id__":"annex"`)
	get("status/tsdb", "", `"numSeries":4`)
	f.expect("a|annex", f.Nodes[2], "/api/v1/query?query=sum(up)", "", http.StatusOK, `"21"]`)
	f.expect("a|", f.Nodes[2], "/api/v1/query?query=up", "", http.StatusBadRequest, "not a tenant name")
	f.expect("a|b", f.Nodes[2], "/api/v1/rules", "", http.StatusBadRequest, "one tenant")
	f.expect("a|b", f.Nodes[2], "/api/v1/import", line(`"__name__":"up"`, 1), http.StatusBadRequest, "one tenant")

	for name, sum := range map[string]string{"a": `"320"]`, "b": `"21"]`} {
		succeed(t, f.operator("tenants", "delete", name, "--reason", "gone"))
		get("query?query=", `sum(up)`, sum)
		require.NotContains(t, get("label/__tenant_id__/values", ""), `"`+name+`"`)
		succeed(t, f.operator("tenants", "delete", name, "--undo"))
	}

	f.must(harness.Each(f.Without(f.Nodes[1]), func(n *harness.Node) error { return n.Kill(f.ctx) }))
	f.expect("a|b", f.Nodes[1], "/api/v1/query?query=up", "", http.StatusServiceUnavailable)
	get("query?partial_response=true&query=", "up", `"isPartial":true`)
}

func TestExperimentalPromQLNeedsItsFlag(t *testing.T) {
	f := start(t, harness.Config{Edit: func(c *launch.Cluster) { c.Nodes[0].Command = append(c.Nodes[0].Command, "--experimental-promql") }}, loadgen.Config{Series: 60})
	const target = `"job":"api","instance":"x"`
	f.expect("acme", f.Nodes[0], "/api/v1/import", numbered("many", 5)+line(`"__name__":"up",`+target, 1)+line(`"__name__":"target_info","zone":"z",`+target, 1), http.StatusNoContent)
	for text, phrase := range map[string]string{
		`count(limitk(2, many))`:        `"2"]`,
		`sort_by_label_desc(many, "i")`: `"result":[{"metric":{"__name__":"many","i":"4"}`,
		`info(up)`:                      `"zone":"z"`,
		`info(up, {zone=~".+"})`:        `"zone":"z"`,
		`info(max_over_time(up[5m]))`:   `"zone":"z"`,
		`max(mad_over_time(many[5m]))`:  `"0"]`,
	} {
		path := "/api/v1/query?query=" + url.QueryEscape(text)
		f.expect("acme", f.Nodes[0], path, "", http.StatusOK, phrase)
		f.expect("acme", f.Nodes[1], path, "", http.StatusBadRequest, "--experimental-promql")
	}
	now := time.Now().Unix()
	for text, phrase := range map[string]string{`info(up)`: `"zone":"z"`, `max_over_time(info(up)[10m:10s])`: `"zone":"z"`, `up * (end() - start())`: `"36000"]`} {
		path := fmt.Sprintf("/api/v1/query_range?start=%d&end=%d&step=10&query=%s", now-36000, now, url.QueryEscape(text))
		f.expect("acme", f.Nodes[0], path, "", http.StatusOK, phrase)
	}
}

// Such labels are stored by importing an export of several tenants.
func TestAQueryAcrossTenantsKeepsStoredTenantLabelsApart(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	for labels, value := range map[string]int{
		`"original___tenant_id__":"r"`:                     1,
		`"__tenant_id__":"r"`:                              20,
		`"__tenant_id__":"r","original___tenant_id__":"s"`: 300,
	} {
		f.expect("a", f.Nodes[0], "/api/v1/import", line(`"__name__":"m",`+labels, value), http.StatusNoContent)
	}
	get := func(call, text, phrase string) {
		t.Helper()
		f.expect("a|b", f.Nodes[1], "/api/v1/"+call+url.QueryEscape(text), "", http.StatusOK, phrase)
	}
	get("query?query=", `sum(-m)`, `"-321"]`)
	get("query?query=", `sum(m{original___tenant_id__="r"})`, `"320"]`)
	get("series?match[]=", `{original_original___tenant_id__="r"}`, `[{"__name__":"m","__tenant_id__":"a","original_original___tenant_id__":"r"}]`)
	get("labels", "", `["__name__","__tenant_id__","original___tenant_id__","original_original___tenant_id__"]`)
	get("label/original_original___tenant_id__/values", "", `["r","s"]`)
}
