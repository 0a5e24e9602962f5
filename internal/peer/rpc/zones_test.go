package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestASilentZoneMakesAllItsNodesSeemSilent(t *testing.T) {
	w, a, _ := pair()
	a.SetZones([]quorum.Node{{ID: "b", Zone: "near"}, {ID: "c", Zone: "far"}, {ID: "d", Zone: "far"}, {ID: "e", Zone: "far"}, {ID: "f", Zone: "far"}})
	call := func(ids ...string) {
		for _, id := range ids {
			_, _ = echo.Call(t.Context(), a, id+"@"+id+":1", &note{})
		}
	}
	silent := func(id quorum.NodeID) bool {
		length, _ := a.Silence(id)
		return length > 0
	}
	call("c", "d", "c", "b")
	require.False(t, silent("f"), "two nodes may be down by chance")
	call("e", "b")
	require.True(t, silent("f"))
	require.False(t, silent("b"))

	w.add("one", "c")
	call("c")
	require.False(t, silent("f"))
	require.True(t, silent("d"))
}
