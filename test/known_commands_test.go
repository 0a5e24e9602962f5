//go:build known

package test

import (
	"os"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownOkToStopRunsWithANodesEnvironment(t *testing.T) {
	known.Fails(t, "ok-to-stop-takes-the-nodes-zone", `name either nodes or a --zone`, func(t *testing.T) {
		f := start(t, harness.Config{}, oneTenant)
		cmd := f.operator("ok-to-stop", f.victim.ID, "--wait=1m")
		cmd.Env = append(os.Environ(), "STEMMA_ZONE="+f.victim.Zone)
		succeed(t, cmd)
	})
}
