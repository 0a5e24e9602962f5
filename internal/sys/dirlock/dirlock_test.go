package dirlock

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneHolderAtATime(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "dir")
	release, err := Acquire(dir)
	require.NoError(t, err)
	require.Equal(t, os.Getpid(), Holder(dir))
	_, err = Acquire(dir)
	require.ErrorContains(t, err, "already in use")
	release()

	require.NoError(t, os.WriteFile(filepath.Join(dir, pidFile), []byte("1\n"), 0o600))
	require.Zero(t, Holder(dir), "a pid file left by a crash names nobody")
	release, err = Acquire(dir)
	require.NoError(t, err)
	release()
}

func TestAPidFileWithACorruptInodeDoesNotStopAStart(t *testing.T) {
	defer func() { writeFile = os.WriteFile }()
	dir := t.TempDir()
	for errno, starts := range map[syscall.Errno]bool{syscall.EUCLEAN: true, syscall.EBADMSG: true, syscall.EIO: true, syscall.EACCES: false} {
		writeFile = func(path string, _ []byte, _ fs.FileMode) error {
			return &fs.PathError{Op: "open", Path: path, Err: errno}
		}
		release, err := Acquire(dir)
		if !starts {
			require.ErrorIs(t, err, errno)
			continue
		}
		require.NoError(t, err)
		_, err = Lock(dir)
		require.ErrorContains(t, err, "already in use by another process")
		release()
	}
}

func TestAFullDiskStopsNoStartAndCostsARestartedProcessNoPidFile(t *testing.T) {
	defer func() { writeFile = os.WriteFile }()
	fresh, restarted := t.TempDir(), t.TempDir()
	require.NoError(t, writePid(restarted))
	writeFile = func(path string, _ []byte, mode fs.FileMode) error {
		require.NoError(t, os.WriteFile(path, nil, mode))
		return syscall.ENOSPC
	}
	for dir, holder := range map[string]int{fresh: 0, restarted: os.Getpid()} {
		release, err := Acquire(dir)
		require.NoError(t, err)
		require.Equal(t, holder, Holder(dir))
		release()
	}
}
