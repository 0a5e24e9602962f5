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

func TestALabelFileKeepsItsVerdict(t *testing.T) {
	n, ctx := newFixture(t), t.Context()
	n.scrape(30_000, 1)
	require.NoError(t, n.store.Flush(ctx, extent.All))
	// It selects every series of the tenant, and takes none of their rows.
	scope := &tenant.Scope{ID: 1, Selectors: []string{`{__name__!=""}`}, MinTime: today.End(), MaxTime: today.End()}
	purges := tenant.Purges{tenant.PurgeOf(loadgen.New(loadgen.Config{Series: 30_000, Tenants: 20}).Tenant(0), scope)}
	index := n.cfg.Index
	found, err := index.Remnants(ctx, n.store, purges)
	require.NoError(t, err)
	require.Empty(t, found)
	file := index.on(ctx, today).stored[0]
	first := file.clean.Load()
	require.False(t, first.rests.IsEmpty())

	require.False(t, file.mayHave(ctx, n.store, purges))
	require.Same(t, first, file.clean.Load(), "it was judged again")

	require.NoError(t, n.store.Release(ctx, extent.All, n.store.Cells(extent.All, today, today), func(step func() error) error { return step() }))
	require.True(t, file.mayHave(ctx, n.store, purges), "the rows for which it may list the series have gone")
}
