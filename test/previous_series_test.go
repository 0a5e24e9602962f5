//go:build integration

package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The backups of 0.8.0 have a corrected row, which a node of 0.7.1 could not read.
func TestCorrectedRowsNeverReachAClusterAtVersion7(t *testing.T) {
	u, root := runningAtVersion7(t), t.TempDir()
	require.NoError(t, unpack(releases(t)["0.8.0"], root))
	refuse(t, u.command("backup.token", "restore", filepath.Join(root, "backups")), "needs cluster version 8")
}
