//go:build known

package test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAScrubThatIsDaysLateRaisesItsAlert(t *testing.T) {
	known.Fails(t, "silent-alerts", `got: +nil`, func(t *testing.T) {
		output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/known/late_scrub.yml").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}
