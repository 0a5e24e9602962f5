package health_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestANodeIsNotEvictedForATenantThatSwampsEveryZone(t *testing.T) {
	slowBeside := func(swamped ...int) *fleet {
		f := newFleet(30)
		f.disk(0).Sync = 500 * ms
		for _, i := range swamped {
			f.nodes[i].Report.SwampedBy = &extent.Range{}
		}
		return f
	}
	evicted := []quorum.NodeID{"n0"}
	require.Equal(t, evicted, slowBeside(0, 3, 6).after(20), "one weak machine")
	require.Equal(t, evicted, slowBeside(0, 3, 1, 4).after(20), "it holds up its partners while a zone is away")
	require.Equal(t, evicted, slowBeside(1, 2, 3).after(20), "the tenant is elsewhere")

	f := slowBeside(0, 1, 2)
	require.Empty(t, f.after(60))
	for _, n := range f.nodes {
		n.Report.SwampedBy = nil
	}
	require.Empty(t, f.after(20), "it has that tenant's rows to hand over")
	require.Equal(t, evicted, f.after(20))
}
