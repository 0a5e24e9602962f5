package dirlock

import (
	"os"
	"path/filepath"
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
