package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// Only a node itself can say that it has no files which it cannot read.
func TestADrainEndsOnlyOnTheNodesOwnWord(t *testing.T) {
	for want, node := range map[string]admin.NodeStatus{
		"":                 {ID: "n0", Up: true, Proven: true},
		"n0 is down":       {ID: "n0"},
		"n0 is starting":   {ID: "n0", Up: true},
		"and 0 to release": {ID: "n0", Up: true, Proven: true, Unread: []string{"1.log"}},
	} {
		left, err := (&drainCmd{Node: "n0"}).left(admin.Status{Shards: 1, Control: admin.ControlStatus{Up: true}, Nodes: []admin.NodeStatus{node}})
		require.NoError(t, err)
		require.Contains(t, left, want)
		require.Equal(t, want == "", left == "", "%+v", node)
	}
}
