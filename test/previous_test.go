//go:build integration

package test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// lastPatch is the latest release that has this build's cluster version.
const lastPatch = "0.7.0"

// previousRelease returns the path of a real build of the cluster version before this one.
func previousRelease(t *testing.T) string {
	t.Helper()
	return releasedBuild(t, compat.Previous().Release)
}

func releasedBuild(t *testing.T, release string) string {
	t.Helper()
	path, err := exec.LookPath("stemma-" + release)
	require.NoError(t, err, ".ci/install builds it from the repository's history, and .ci/run puts it on the PATH")
	return path
}
