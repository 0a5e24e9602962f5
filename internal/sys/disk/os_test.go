package disk_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// A part that another user put back, or one on a disk that has turned read-only, may be the last copy.
func TestAFileThatCannotBeWrittenCanBeRead(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, "a"), []byte("rows"), 0o400))
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)

	file, err := dir.Open("a")
	require.NoError(t, err)
	defer file.Close()
	buf := make([]byte, 4)
	_, err = file.ReadAt(buf, 0)
	require.NoError(t, err)
	require.Equal(t, "rows", string(buf))

	if os.Geteuid() != 0 { // root may write anything
		_, err = file.WriteAt(buf, 0)
		require.ErrorIs(t, err, fs.ErrPermission)
		require.ErrorIs(t, file.Truncate(0), fs.ErrPermission)
	}
}
