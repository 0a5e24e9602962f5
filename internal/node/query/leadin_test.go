package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	tenants "github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestALeadInIsNeverAHiddenRow(t *testing.T) {
	play(t, func(s *story) {
		batch, extra := new(rows.Batch), rows.Extra{Histogram: &histogram.Histogram{}}
		for _, at := range []int64{noon - 1000, noon + 1000} {
			batch.Add(rows.NewSeries(tenant, rowstest.Labels("h")), at, extra.Value(), rows.EncodeExtra(extra))
		}
		s.Write(batch)
		req := everything()
		req.MinTime, req.LeadIn = noon, true
		times := func() []int64 {
			result, err := s.d.Reader.Select(t.Context(), req)
			require.NoError(t, err)
			return result.Series[0].Times
		}
		require.Equal(t, []int64{noon - 1000, noon + 1000}, times())
		for _, n := range s.Nodes {
			n.SetPolicies(tenants.Policies{Version: 1, List: []*tenants.Policy{{Name: tenant, Floor: noon}}})
		}
		require.Equal(t, []int64{noon + 1000}, times())
	})
}
