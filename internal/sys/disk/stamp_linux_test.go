package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

func TestAStampTellsAFileFromItsCopy(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	stamp := func() disk.Stamp {
		stamp, err := dir.Stamp("file")
		require.NoError(t, err)
		return stamp
	}
	missing := stamp()
	require.Zero(t, missing.File)

	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
	first := stamp()
	require.NotZero(t, first.File)
	require.Equal(t, missing.Mount, first.Mount)

	require.NoError(t, os.WriteFile(filepath.Join(path, "copy"), nil, 0o600))
	require.Equal(t, first, stamp())
	require.NoError(t, dir.Rename("copy", "file"))
	require.NotEqual(t, first.File, stamp().File)
}
