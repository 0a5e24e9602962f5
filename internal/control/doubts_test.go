package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestADoubtOverOneNodesUnnamedDisksInTwoSeatsIsDismissible(t *testing.T) {
	lostBy := func(id quorum.NodeID) lapse {
		return lapse{cause: "started on an empty disk", lost: quorum.Disk{Node: id, ID: 1}}
	}
	for name, c := range map[string]struct {
		first lapse
		want  bool
	}{
		"it lost two in a row":                 {lostBy("a"), true},
		"it had restarted without a seal":      {unsealed("a"), true},
		"it had taken a forgotten node's seat": {lostBy("forgotten"), false},
		"control knows nothing of the first":   {lapse{cause: "started on an empty disk"}, false},
	} {
		d := (&state{}).draft(0)
		r := &quorum.Record{Members: [quorum.Replicas]quorum.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
		d.mark(r, "a", c.first)
		d.mark(r, "a", lostBy("a"))
		d.mark(r, "c", unsealed("c"))
		require.True(t, r.Doubts[0].Dismissible(), name)

		r.Members = [quorum.Replicas]quorum.Member{{Node: "d"}, {Node: "a"}, {Node: "c"}}
		d.mark(r, "a", lostBy("a"))
		d.mark(r, "c", unsealed("c"))
		require.Equal(t, c.want, r.Doubts[0].Dismissible(), name)
	}
}
