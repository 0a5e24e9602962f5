package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestExemptionsCountTowardsAWritesMemory(t *testing.T) {
	const budget, count = 32 << 20, 50_000
	var policy tenant.Policy
	for id := range tenant.DeletionID(100) {
		scope := &tenant.Scope{ID: id + 1, Selectors: []string{"bad"}, MaxTime: now}
		policy.Series = policy.Series.With(tenant.SeriesDeletion{Stage: tenant.Hidden, Scope: scope})
	}
	f := newFront(api.Config{WriteMemoryBytes: budget, Tenant: func(string) *tenant.Policy { return &policy }})
	largest := 0
	f.before = func(b *rows.Batch) error {
		encoded := 0 // the log and each peer get every row's extra
		for i := range b.Len() {
			encoded += len(b.Extra(i))
		}
		largest = max(largest, encoded)
		return nil
	}
	write := func(metric string, count int64) int {
		series := one(now-count, metric)
		for at := now - count + 1; at < now; at++ {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: at, Value: 1})
		}
		return f.write(v1(t, series)).Code
	}
	require.Equal(t, http.StatusRequestEntityTooLarge, write("bad", count))
	require.Equal(t, http.StatusNoContent, write("bad", 2000))
	require.Equal(t, http.StatusNoContent, write("good", count), "rows that nothing covers cost no more")

	f.saved = nil
	requireReply(t, f.post("/api/v1/import", []byte(strings.Repeat(lineOf("bad", 500), count/500))), http.StatusNoContent)
	require.Len(t, f.saved, count, "an import saves smaller batches")
	require.Less(t, largest, budget/8)
}
