package bucket_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// lockedDir removes nothing while it is locked.
type lockedDir struct {
	disk.Dir
	locked bool
}

func (d *lockedDir) Remove(name string) error {
	if d.locked {
		return syscall.EROFS
	}
	return d.Dir.Remove(name)
}

func TestAnUploadThatAStartCouldNotRemoveGoesOnceTheDiskWorks(t *testing.T) {
	path := t.TempDir()
	leftover := filepath.Join(path, "old.part.upload")
	require.NoError(t, os.WriteFile(leftover, []byte("half"), 0o600))
	opened, err := disk.OpenDir(path)
	require.NoError(t, err)
	dir := &lockedDir{Dir: opened, locked: true}
	b, err := bucket.Local(dir)
	require.NoError(t, err)
	require.FileExists(t, leftover)

	dir.locked = false
	upload, err := b.Create(t.Context(), "new.part")
	require.NoError(t, err)
	require.NoError(t, upload.Commit())
	require.NoFileExists(t, leftover)
}
