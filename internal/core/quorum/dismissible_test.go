package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneNodesLossesInTwoSeatsLeaveADoubtDismissible(t *testing.T) {
	for name, c := range map[string]struct {
		first, second NodeID
		want          bool
	}{
		"one node":          {"n1", "n1", true},
		"two nodes":         {"n1", "n2", false},
		"an unnamed disk":   {"n1", "", false},
		"two unnamed disks": {"", "", false},
	} {
		doubt := Doubt{Lost: []LostDisk{{Seat: 0, Disk: Disk{Node: c.first}}, {Seat: 1, Disk: Disk{Node: c.second}}, {Seat: 2, Unchecked: true}}}
		require.Equal(t, c.want, doubt.Dismissible(), name)
	}
}
