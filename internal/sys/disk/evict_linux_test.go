package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

func TestAnEvictedFileIsReadFromTheDisk(t *testing.T) {
	const size = 1 << 20
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), make([]byte, size), 0o600))
	f, err := dir.Open("file")
	require.NoError(t, err)
	defer f.Close()
	require.NoError(t, f.Sync())
	var system unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &system))
	if system.Type == unix.TMPFS_MAGIC {
		t.Skip("a file system in memory has nothing beneath its cache")
	}

	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	f.(disk.Evicter).Evict()
	_, err = f.ReadAt(make([]byte, size), 0)
	require.NoError(t, err)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Greater(t, after.Inblock, before.Inblock)
}
