package shelving_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// house puts node i on machine i modulo some count, which is a multiple of three so that each lies in one zone.
func (f *fleet) house(machines int) *fleet {
	for i := range f.Nodes {
		f.Nodes[i].Machine = fmt.Sprint("m", i%machines)
	}
	return f
}

// machineTrios returns the different machines of each set.
func (f *fleet) machineTrios() map[[3]string]bool {
	of, trios := map[quorum.NodeID]string{}, map[[3]string]bool{}
	for _, n := range f.Nodes {
		of[n.ID] = n.Machine
	}
	for set := range f.sets() {
		trio := [3]string{of[set[0]], of[set[1]], of[set[2]]}
		slices.Sort(trio[:])
		trios[trio] = true
	}
	return trios
}

func TestKeepersLeaveAMachineThatTheyShare(t *testing.T) {
	f := settled(t, 16, terabyte).house(4)
	for i := range f.Nodes {
		f.Nodes[i].Zone = "a"
	}
	f.settle()
	f.forget("n1")
	f.settle()
	for trio := range f.machineTrios() {
		require.Len(t, slices.Compact(trio[:]), 3)
	}
}

func TestDenseMachinesShareRowsInFewTrios(t *testing.T) {
	t.Parallel()
	const machines, disks, budget = 48, 4, 72 * 48 / 3
	f := settled(t, machines*disks, terabyte).house(machines) // as when a running cluster is given --machine
	require.Greater(t, len(f.machineTrios()), 2*budget)
	f.Rested = policy.ReplaceAfter
	f.settle()
	require.Less(t, len(f.machineTrios()), budget*4/3)
	require.LessOrEqual(t, f.unevenness(), 0.05)
	require.Greater(t, f.rebuildSpeeds(3, false)[0], 0.75*2/3*(machines*disks/3))
	f.requireZones(3)
}

// The large machine has a copy of everything already, so its room is of no use.
func TestARoomyMachineDoesNotHoldUpTheRebuildOfAnother(t *testing.T) {
	f := settled(t, 18, terabyte).house(3)
	for i := range f.Nodes {
		f.Nodes[i].Zone, f.Nodes[i].TotalBytes = "a", 1.4*terabyte
		if f.Nodes[i].Machine == "m2" {
			f.Nodes[i].TotalBytes = 10 * terabyte
		}
		f.Nodes[i].Raise = 2 // as placement.CompareDisks finds
	}
	f.settle()
	f.forget("n0")
	f.settle()
	for trio := range f.machineTrios() {
		require.Equal(t, [3]string{"m0", "m1", "m2"}, trio)
	}
}
