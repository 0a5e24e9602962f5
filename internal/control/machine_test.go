package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// The node has registered with a controller of release 0.7.1, which dropped both.
func TestAHeartbeatRestoresANodesMachineAndRole(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		hb := w.nodes[0].heartbeat(0)
		hb.Machine, hb.Role = "host1", quorum.KeeperOnly
		call(w, wire.Beat, hb)
		told := call(w, wire.Beat, w.nodes[1].heartbeat(0)).Nodes
		require.Len(t, told, 1)
		require.Equal(t, "host1", told[0].Machine)
		require.Equal(t, quorum.KeeperOnly, told[0].Role)
	})
}
