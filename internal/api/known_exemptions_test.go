package api_test

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownExemptionsCountTowardsAWritesMemory(t *testing.T) {
	known.Fails(t, "exemptions-escape-the-memory-budget", "a batch is larger than the memory for writes", func(t *testing.T) {
		const budget, count = 32 << 20, 50_000
		var policy tenant.Policy
		for id := range tenant.DeletionID(100) {
			scope := &tenant.Scope{ID: id + 1, Selectors: []string{"bad"}, MinTime: now - count, MaxTime: now}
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
		series := one(now-count, "bad")
		for at := now - count + 1; at < now; at++ {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: at, Value: 1})
		}
		require.Contains(t, []int{http.StatusNoContent, http.StatusRequestEntityTooLarge}, f.write(v1(t, series)).Code)
		require.Less(t, largest, budget, "a batch is larger than the memory for writes")
	})
}
