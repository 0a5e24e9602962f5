package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestForm(t *testing.T) {
	f := newFleet(99)
	var table quorum.Table
	partners := map[quorum.NodeID]bool{}
	for _, s := range f.Shards {
		table = append(table, s.Record)
		require.Equal(t, 3, f.zones(s))
		require.Equal(t, extent.Key{Hi: s.Keys.First.Hi >> 32 << 32}, s.Keys.First, "a tenant is cut in two")
		if s.Member("n0") != nil {
			for _, m := range s.Members {
				partners[m.Node] = true
			}
		}
	}
	require.True(t, table.Complete())
	require.Greater(t, len(partners), 30)
	for _, n := range f.Nodes {
		require.Equal(t, 24, f.seats(n.ID))
	}
	require.Empty(t, f.plan())
}

func TestFormWithFewerZonesThanReplicas(t *testing.T) {
	nodes := []quorum.Node{{ID: "a1", Zone: "a"}, {ID: "a2", Zone: "a"}, {ID: "a3", Zone: "a"}, {ID: "b1", Zone: "b"}}
	for _, r := range placement.Form(nodes, 8, 1) {
		require.NotNil(t, r.Member("b1"))
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(r.Voters()))), 3)
	}
}
