package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAStartPassesOverOnlyTheReliefsThatItsDiskKnows(t *testing.T) {
	for name, c := range map[string]struct {
		onDisk, now quorum.Epoch
		awaited     bool
	}{
		"the disk has the relief":        {onDisk: 5, now: 5},
		"the disk is from before it":     {now: 5, awaited: true},
		"the witness was reinstated":     {onDisk: 5, awaited: true},
		"and was then relieved again":    {onDisk: 5, now: 9, awaited: true},
		"the witness was never relieved": {awaited: true},
	} {
		d := (&state{nodes: map[quorum.NodeID]*nodeEntry{}}).draft(0)
		reg := &wire.Registration{Node: quorum.Node{ID: "a", Zone: "a"}, Disk: 1, Seen: 1, Heard: []quorum.NodeID{"b"}}
		d.editNode("b").Node.Zone = "b"
		for _, id := range []quorum.NodeID{"x", "y"} {
			d.editNode(id).Node = quorum.Node{ID: id, Zone: string(id), Relieved: c.now}
			if c.onDisk > 0 {
				reg.Relieved = append(reg.Relieved, quorum.Node{ID: id, Relieved: c.onDisk})
			}
		}
		old := d.editNode("a")
		old.Node, old.Disk, old.Nonces = reg.Node, 1, []uint64{1}
		d.index(quorum.Table{{Members: [quorum.Replicas]quorum.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}})
		old.Open = d.openStarts(old, reg)
		require.Equal(t, c.awaited, d.suspension("a").Holds(), name)
	}
}
