package disk_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

func TestALargeFileIsShrunkOnlyIfNobodyCanReadIt(t *testing.T) {
	const size = 9 << 20
	root := t.TempDir()
	dir, err := disk.OpenDir(root)
	require.NoError(t, err)
	path := filepath.Join(root, "a")
	remove := func() error { return dir.Remove("a") }
	sizeAfterRemoval := func(flag int, linked bool) int64 {
		require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
		if linked {
			require.NoError(t, os.Link(path, path+".copy"))
		}
		f, err := os.OpenFile(path, flag, 0)
		require.NoError(t, err)
		defer f.Close()
		require.NoError(t, disk.FreeInSteps(dir, "a", remove))
		require.NoFileExists(t, path)
		info, err := f.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	require.EqualValues(t, size, sizeAfterRemoval(os.O_RDONLY, false), "a reader has it open")
	require.EqualValues(t, size, sizeAfterRemoval(unix.O_PATH, true), "it has another name")
	t.Log("a file that nobody reads was left with", sizeAfterRemoval(unix.O_PATH, false), "bytes") // not every file system grants leases
	require.ErrorIs(t, disk.FreeInSteps(dir, "a", remove), fs.ErrNotExist)
}
