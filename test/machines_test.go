package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAMachineIsDrainedStoppedAndForgotten(t *testing.T) {
	f := start(t, harness.Config{Nodes: 8, Edit: harness.OnMachines(2)}, uneven) // a1 and b1 have one node each
	f.d.Client.Use(f.Nodes[1].URL)
	f.peers = f.Nodes[1:2]
	f.write(5)
	leaving := f.OnMachine("a0")
	require.Len(t, leaving, 2)
	for _, command := range []string{"drain", "forget"} {
		refuse(t, f.operator(command, "--machine=z9"), `no machine "z9"`)
		bare := f.operator(command)
		bare.Env = append(bare.Environ(), "STEMMA_MACHINE=a0") // as in a node's environment
		refuse(t, bare, "name either a node or a --machine")
	}
	refuse(t, f.operator("ok-to-stop", "--machine=z9"), `no machine "z9"`)
	refuse(t, f.operator("forget", "--force", "--machine=a0"), "n0 is running")

	require.Contains(t, succeed(t, f.operator("drain", "--machine=A0")), "machine A0 holds nothing")
	for _, n := range leaving {
		require.True(t, n.In(f.converge()).Drained())
	}
	succeed(t, f.operator("drain", "--detach", "--machine=b1"))
	refuse(t, f.operator("drain", "--machine=c0"), "only 2 machines would be left")
	succeed(t, f.operator("drain", "--undo", "--machine=b1"))

	require.Len(t, ask[adminapi.StopCheck](f, "ok-to-stop", "--wait=1m", "--machine=a0").Nodes, 2)
	f.must(harness.Each(leaving, func(n *harness.Node) error { return n.Stop(f.ctx) }))
	succeed(t, f.operator("forget", "--machine=a0"))
	f.awaitStatus("six nodes", func(s adminapi.Status) bool { return s.Converged && len(s.Nodes) == 6 })
	require.Equal(t, f.d.Ledger.Rows(), ask[adminapi.Verification](f, "verify").Rows)
}
