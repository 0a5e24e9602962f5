package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestACommitReportsTheStepThatFailed(t *testing.T) {
	defer quiet.Set(false)
	for _, on := range []bool{false, true} {
		quiet.Set(on)
		commit := func(path string) disk.Committed {
			dir, err := disk.OpenDir(filepath.Dir(path))
			require.NoError(t, err)
			file, err := disk.Impatient(dir, sched.Real).Open(filepath.Base(path))
			require.NoError(t, err)
			defer file.Close()
			return disk.Commit(file, []byte("rows"), []byte("point"), 2)
		}

		path := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(path, []byte("ab"), 0o600))
		require.Zero(t, commit(path))
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "abrowspoint", string(got))

		// One device takes writes and cannot be synced. The other has no room.
		unsynced, full := commit("/dev/null"), commit("/dev/full")
		require.NoError(t, unsynced.WriteErr)
		require.ErrorIs(t, unsynced.SyncErr, syscall.EINVAL)
		require.ErrorIs(t, full.WriteErr, syscall.ENOSPC)
		require.NoError(t, full.SyncErr)
	}
	require.Positive(t, quiet.Threads())
}
