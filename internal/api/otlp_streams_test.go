package api_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/api"
)

func TestOfTwoStreamsWithTheSameLabelsThePlainerIsSaved(t *testing.T) {
	all := pmetric.NewMetrics()
	scope := newScope(all, "service.name", "billing")
	addGauge(scope, "runs", "job", "billing").SetDoubleValue(70)
	addGauge(scope, "runs").SetDoubleValue(5)
	addGauge(scope, "by.name").SetDoubleValue(5)
	addGauge(scope, "by_name").SetDoubleValue(70)
	addGauge(scope, "by_key", "a.b", "x").SetDoubleValue(5)
	addGauge(scope, "by_key", "a_b", "x").SetDoubleValue(70)
	scopes := all.ResourceMetrics().At(0).ScopeMetrics()
	byAttribute := scopes.AppendEmpty()
	put(byAttribute.Scope().Attributes(), "version", "2")
	addGauge(byAttribute, "calls").SetDoubleValue(70)
	byField := scopes.AppendEmpty()
	byField.Scope().SetVersion("2")
	addGauge(byField, "calls").SetDoubleValue(5)

	saved, rejected := newFront(api.Config{}).translate(t, all)
	require.EqualValues(t, 4, rejected.RejectedDataPoints())
	require.Len(t, saved, 4)
	for _, row := range saved {
		require.Contains(t, row, "} 5")
	}
}

func TestAPointMayHaveAnAttributeAndItsExportedNamesake(t *testing.T) {
	all := pmetric.NewMetrics()
	addGauge(newScope(all, "service.name", "bridge"), "calls", "job", "gateway", "exported_job", "backup")
	saved, _ := newFront(api.Config{}).translate(t, all)
	require.Len(t, saved, 1)
	require.Contains(t, saved[0], `exported_exported_job="gateway", exported_job="backup", job="bridge"`)
}

func TestOTLPTakesTheSpellingsOfProtobufsJSON(t *testing.T) {
	for point, want := range map[string]float64{
		`"asInt":1e3`: 1000, `"asInt":"5.0"`: 5, `"asInt":1,"attributes":[{"key":"b","value":{"bytesValue":"_-8"}}]`: 1,
		`"asInt":25000000000000000000`: 0, `"asInt":1.5`: 0, `"asInt":1e999999999`: 0,
	} {
		f := newFront(api.Config{})
		body := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[{"timeUnixNano":%de6,%s}]}}]}]}]}`, now, point)
		if reply := f.post("/otlp/v1/metrics", []byte(body), "Content-Type", "application/json"); want == 0 {
			requireReply(t, reply, http.StatusBadRequest)
		} else {
			require.Len(t, f.saved, 1, "%s: %s", point, reply.Body)
			require.Equal(t, math.Float64bits(want), f.saved[0].Value)
		}
	}
}
