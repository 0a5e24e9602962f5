package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// house puts node i on machine i modulo some count, and spreads the machines over some zones.
func (f *fleet) house(machines, zones int) *fleet {
	for i := range f.Nodes {
		f.Nodes[i].Machine, f.Nodes[i].Zone = fmt.Sprint("m", i%machines), fmt.Sprint(i%machines%zones)
	}
	return f
}

func (f *fleet) on(machine string) (ids []quorum.NodeID) {
	for _, n := range f.Nodes {
		if n.Machine == machine {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (f *fleet) requireThreeMachines(t *testing.T) {
	t.Helper()
	for _, s := range f.Shards {
		machines := map[string]bool{}
		for _, m := range s.Members {
			machines[f.node(m.Node).Machine] = true
		}
		require.Len(t, machines, 3, "%v", s.Members)
	}
}

func TestMembersLeaveAMachineThatTheyShare(t *testing.T) {
	for zones := 1; zones <= 3; zones++ {
		f := newFleet(16).house(4, zones) // as when a running cluster is given --machine
		f.weigh()
		f.settle(t)
		f.requireThreeMachines(t)

		for _, id := range f.on("m0") {
			f.silence(id, time.Minute)
		}
		f.settle(t)
		f.requireThreeMachines(t)
		require.Zero(t, f.seats("n0"), "in %d zones", zones)
	}
}

func TestANewClusterOfOneZoneUsesThreeMachinesForEachShard(t *testing.T) {
	f := newFleet(12).house(3, 1)
	var nodes []quorum.Node
	for _, n := range f.Nodes {
		nodes = append(nodes, quorum.Node{ID: n.ID, Zone: n.Zone, Machine: n.Machine})
	}
	for i, r := range placement.Form(nodes, policy.ShardsPerNode, 1) {
		f.Shards[i].Record = r
	}
	f.requireThreeMachines(t)
	require.Equal(t, 24, f.seats("n5"))
}

func TestTheBrakeCountsMachines(t *testing.T) {
	f := newFleet(36).house(9, 3)
	for _, id := range append(f.on("m0"), "n1", "n2") {
		f.silence(id, time.Minute)
	}
	require.False(t, placement.Braked(f.Nodes, policy), "one machine and two disks")
	for _, id := range f.on("m1") {
		f.silence(id, time.Minute)
	}
	require.True(t, placement.Braked(f.Nodes, policy), "two machines")
}

func TestTheDisksOfOneMachineAreNoMassFailure(t *testing.T) {
	f := newFleet(36).house(9, 3)
	for _, id := range append(f.on("m0"), "n1") {
		f.node(id).Health = health.Failed
	}
	require.False(t, placement.ManyFailed(f.Nodes))
	f.node("n2").Health = health.Failed
	require.True(t, placement.ManyFailed(f.Nodes))
}

func TestDisksThatWereReplacedAreNoMassFailure(t *testing.T) {
	f := newFleet(9)
	for _, id := range []quorum.NodeID{"n0", "n1", "n2"} {
		f.node(id).Health, f.node(id).Evicted = health.Failed, true
	}
	require.True(t, placement.ManyFailed(f.Nodes))
	f.node("n0").Vacated = true
	require.False(t, placement.ManyFailed(f.Nodes))
}

func TestADiskIsWaitedForAMinuteAndAMachineForFifteen(t *testing.T) {
	nine := func() *watch { return &watch{fleet: newFleet(36).house(9, 3)} }
	machine := nine().on("m0")
	require.Equal(t, time.Minute, nine().pass(30*time.Second, machine[0]))
	require.Equal(t, time.Minute, nine().pass(30*time.Second, machine[:2]...))
	require.Zero(t, nine().pass(30*time.Second, append(nine().on("m1"), machine...)...), "two machines")

	w := nine()
	require.Equal(t, 15*time.Minute, w.pass(time.Second, machine...))
	require.Equal(t, 15*time.Minute, w.pass(10*time.Minute, machine...))
	require.Equal(t, 15*time.Minute, w.pass(time.Minute, machine[0]), "the last to start")

	w = nine()
	w.pass(20*time.Second, machine[0])
	w.pass(2*time.Second, machine...)
	require.Equal(t, time.Minute, w.pass(time.Second, machine[0]), "its neighbours have only restarted")

	three := &watch{fleet: newFleet(12).house(3, 3)}
	require.Zero(t, three.pass(time.Minute, three.on("m0")...), "a whole zone")
}
