package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAZoneIsTheSameInAnyLetterCase(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4, Edit: func(c *launch.Cluster) {
		c.Nodes[3].Command = append(c.Nodes[3].Command, "--zone=A")
	}}, oneTenant)
	status := f.converge()
	require.Equal(t, status.Shards, f.Nodes[0].In(status).Shards+f.Nodes[3].In(status).Shards, "the two share one replica")
	require.Len(t, ask[adminapi.StopCheck](f, "ok-to-stop", "--zone=A").Nodes, 2)
}

func TestAMisspeltVariableStopsTheCommand(t *testing.T) {
	cmd := stemma(parallel(t), "up", "--dir", t.TempDir(), "--nodes=1")
	cmd.Env = append(os.Environ(), "STEMMA_RETENSION=1y")
	refuse(t, cmd, "did you mean STEMMA_RETENTION?")
}
