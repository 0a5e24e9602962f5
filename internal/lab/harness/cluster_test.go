package harness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The harness as a whole is exercised by the end-to-end tests in test/.

func TestAwaitGivesTheLastRealReason(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	tries := 0
	err := Await(ctx, "tea", 0, func(ctx context.Context) error {
		if tries++; tries < 3 {
			return errors.New("the kettle is cold")
		}
		cancel()
		return ctx.Err()
	})
	require.EqualError(t, err, "waiting for tea: context canceled: the kettle is cold")
}

func TestFlipChangesOnlyItsBytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte{1, 2, 3, 4}, 0o600))
	require.NoError(t, Flip(path, 1, 2))
	require.Error(t, Flip(path, 3, 2))
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []byte{1, 0xfd, 0xfc, 4}, got)
}
