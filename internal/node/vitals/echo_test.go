package vitals

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Otherwise idle nodes vouch for each other by pings, and convict the busy ones of a fault that all have.
func TestAnIdleNodeThatWatchesOneWithOnlyPingsAsksTheOthersForEchoes(t *testing.T) {
	for _, onlyPings := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			nodes := []quorum.Node{{ID: "busy", Addr: "busy:1"}, {ID: "idle", Addr: "idle:1"}}
			endpoint := rpc.NewEndpoint(sched.Real, new(countedCalls), "c", "self")
			m := New(Config{Runtime: sched.Real, Endpoint: endpoint, Nodes: func() []quorum.Node { return nodes }})
			busy := &peer{node: nodes[0], calling: true, missed: silentAfter, pingsOnly: onlyPings, othersPingOnly: onlyPings}
			idle := &peer{node: nodes[1], calling: true, answered: 1}
			m.peers, m.disk.idle = []*peer{busy, idle}, true
			m.checkPeers(t.Context(), 0)
			require.Equal(t, onlyPings, idle.echoesDue > 0)
		})
	}
}
