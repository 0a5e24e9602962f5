package labelindex

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestOneSearchDiscardsEveryFileWithAPurgesLabels(t *testing.T) {
	n, ctx := newFixture(t), t.Context()
	for _, series := range []int{30_000, 60_000, 90_000} {
		n.scrape(series, 1)
		require.NoError(t, n.store.Flush(ctx, extent.All))
	}
	index := n.cfg.Index
	purges := tenant.Purges{{Tenant: loadgen.New(loadgen.Config{Series: 30_000, Tenants: 20}).Tenant(0), Before: math.MaxInt64}}
	stale := func() (files int) {
		for _, s := range index.on(ctx, today).stored {
			if s.mayHave(ctx, n.store, purges) {
				files++
			}
		}
		return files
	}
	require.Greater(t, stale(), 1)

	found, err := index.Remnants(ctx, n.store, purges)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.Zero(t, stale())

	index.deleteDiscarded()
	found, err = index.Remnants(ctx, n.store, purges)
	require.NoError(t, err)
	require.Empty(t, found)
}
