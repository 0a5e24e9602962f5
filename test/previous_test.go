//go:build integration

package test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// previousRelease returns the path of a real build of the release before this one.
func previousRelease(t *testing.T) string {
	t.Helper()
	path, err := exec.LookPath("stemma-" + compat.Previous().Release)
	require.NoError(t, err, ".ci/install builds it from the repository's history, and .ci/run puts it on the PATH")
	return path
}
