package tenant_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestEveryWayToAskAgreesOnWhichRowsArePurged(t *testing.T) {
	names, times := rapid.SampledFrom([]string{"a", "b", rows.AnnexOf("a")}), rapid.SampledFrom([]int64{math.MinInt64, -1, 0, 1, 2, 3, math.MaxInt64})
	rapid.Check(t, func(t *rapid.T) {
		purges := tenant.Purges(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) tenant.Purge {
			return tenant.Purge{Tenant: names.Draw(t, "tenant"), Before: times.Draw(t, "before")}
		}), 0, 3).Draw(t, "purges"))
		series := &rows.Series{Tenant: names.Draw(t, "owner")}
		own, selecting := tenant.Group(purges)[series.Tenant], purges.Selecting(series, nil)

		var samples rows.Samples
		var left []int64
		for _, at := range slices.Sorted(slices.Values(rapid.SliceOf(times).Draw(t, "rows"))) {
			purged := slices.ContainsFunc(purges, func(p tenant.Purge) bool { return p.Tenant == series.Tenant && at < p.Before })
			require.Equal(t, purged, selecting.Take(at, ""))
			require.Equal(t, purged, at < own.Floor())
			if samples.Append(at, 0, ""); !purged {
				left = append(left, at)
			}
		}
		selecting.Drop(&samples)
		require.True(t, slices.Equal(left, samples.Times), "%v are left, and not %v", samples.Times, left)
	})
}
