package labelindex

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

func TestASearchFindsADraftThatWasNotRemoved(t *testing.T) {
	n, ctx := newFixture(t), t.Context()
	n.scrape(30_000, 1)
	require.NoError(t, n.store.Flush(ctx, extent.All))
	index := n.cfg.Index
	var drafts []string
	for _, s := range index.on(ctx, today).stored {
		drafts = append(drafts, s.name+wal.TempSuffix)
		require.NoError(t, os.Rename(filepath.Join(n.path, s.name), filepath.Join(n.path, s.name+wal.TempSuffix)))
	}
	index.discarded = append(index.discarded, drafts...)

	purges := tenant.Purges{{Tenant: loadgen.New(loadgen.Config{Series: 30_000, Tenants: 20}).Tenant(0), Before: math.MaxInt64}}
	found, err := index.Remnants(ctx, n.store, purges)
	require.NoError(t, err)
	for i := 0; i < len(drafts) && len(found) == 0; i++ {
		require.NoFileExists(t, filepath.Join(n.path, drafts[i]), "the search passed over the draft")
	}
}
