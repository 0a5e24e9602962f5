package main

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Only a node itself can say that it has no files which it cannot read.
func TestADrainEndsOnlyOnTheNodesOwnWord(t *testing.T) {
	for want, node := range map[string]adminapi.NodeStatus{
		"":                 {ID: "n0", Up: true, Proven: true},
		"n0 is down":       {ID: "n0"},
		"n0 is starting":   {ID: "n0", Up: true},
		"and 0 to release": {ID: "n0", Up: true, Proven: true, Unread: []string{"1.log"}},
	} {
		left, err := leftOn("n0", adminapi.Status{Shards: 1, Control: adminapi.ControlStatus{Up: true}, Nodes: []adminapi.NodeStatus{node}})
		require.NoError(t, err)
		require.Contains(t, left, want)
		require.Equal(t, want == "", left == "", "%+v", node)
	}
}

// emptyNode is a cluster whose node holds nothing. So many answers to a drain are provisional.
type emptyNode int

func (e *emptyNode) Drain(context.Context, quorum.NodeID, bool) (adminapi.Done, error) {
	*e--
	return adminapi.Done{Provisional: *e >= 0}, nil
}

func (*emptyNode) Status(context.Context) (adminapi.Status, error) {
	return adminapi.Status{Shards: 1, Control: adminapi.ControlStatus{Up: true}, Nodes: []adminapi.NodeStatus{{ID: "n0", Up: true, Proven: true}}}, nil
}

func TestADrainThatHasEndedSaysIfItIsStillProvisional(t *testing.T) {
	for answers, want := range []bool{false, false, true} {
		done, err := (&drainCmd{target: target{Node: "n0"}}).drain(t.Context(), new(emptyNode(answers)))
		require.NoError(t, err)
		require.Contains(t, done.Message, "holds nothing")
		require.Equal(t, want, done.Provisional)
		require.Equal(t, want, strings.HasSuffix(done.Message, admin.ProvisionalNote))
	}
}
