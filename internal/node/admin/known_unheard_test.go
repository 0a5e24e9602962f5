package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownStatusWarnsOfANodeThatControlDoesNotHear(t *testing.T) {
	known.Fails(t, "node-without-control-looks-well", "status says that all is well", func(t *testing.T) {
		f := newFleet(6, 3) // n5 has been emptied
		c := f.census()
		for _, w := range f.nodes {
			c.Overview.Nodes = append(c.Overview.Nodes, wire.NodeOverview{Node: w.Node, Live: true, HoldsZone: true})
		}
		well := c.status()
		require.True(t, well.Converged)
		c.Overview.Nodes[5].Live, c.Overview.Nodes[5].Quiet = false, time.Hour
		status := c.status()
		require.True(t, !status.Converged || len(status.Warnings) > len(well.Warnings), "status says that all is well")
	})
}
