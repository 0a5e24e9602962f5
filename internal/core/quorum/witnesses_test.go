package quorum_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func drawRoster(t *rapid.T) (roster []quorum.Node) {
	zones := rapid.IntRange(1, 4).Draw(t, "zones")
	for machine := range rapid.IntRange(3, 12).Draw(t, "machines") {
		zone := fmt.Sprint("z", rapid.IntRange(1, zones).Draw(t, "zone"))
		for disk := range rapid.IntRange(1, 12).Draw(t, "disks") {
			roster = append(roster, quorum.Node{
				ID: quorum.NodeID(fmt.Sprintf("%s-m%d-d%d", zone, machine, disk)), Zone: zone, Machine: fmt.Sprint("m", machine),
				Role: rapid.SampledFrom([]quorum.Role{quorum.Both, quorum.MemberOnly, quorum.KeeperOnly}).Draw(t, "role"),
			})
		}
	}
	return roster
}

func zonesOf(nodes []quorum.Node) int {
	zones := map[string]bool{}
	for _, n := range nodes {
		zones[n.Zone] = true
	}
	return len(zones)
}

func TestNoOneFaultSilencesANodesFirstThreeWitnesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		roster := drawRoster(t)
		for _, self := range roster {
			others := slices.DeleteFunc(slices.Clone(roster), func(n quorum.Node) bool { return n.Site() == self.Site() })
			witnesses := quorum.Witnesses(self, roster)
			require.Len(t, witnesses, min(len(others), quorum.MaxWitnesses))
			require.Subset(t, others, witnesses)

			first := witnesses[:min(len(witnesses), 3)]
			require.Equal(t, min(zonesOf(others), 3), zonesOf(first))
			require.False(t, quorum.OneFaultSilences(first, others))
		}
	})
}

func TestTheLossOfAZoneOrOfAMachineIsOneFault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		roster := drawRoster(t)
		one := rapid.SampledFrom(roster).Draw(t, "node")
		machine := slices.DeleteFunc(slices.Clone(roster), func(n quorum.Node) bool { return n.Site() != one.Site() })
		zone := slices.DeleteFunc(slices.Clone(roster), func(n quorum.Node) bool { return n.Zone != one.Zone })
		require.True(t, quorum.OneFaultSilences(machine, roster))
		require.Equal(t, zonesOf(roster) > 1, quorum.OneFaultSilences(zone, roster))
	})
}
