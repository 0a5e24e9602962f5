package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARehearsalIsOnlyForAClusterOnLoopback(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	c := &controlCmd{RehearsalDate: filepath.Join(t.TempDir(), "date")}
	_, err := c.rehearsal(log)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.WriteFile(c.RehearsalDate, []byte("2020-02-03T00:00:00Z\r\n"), 0o600))
	date, err := c.rehearsal(log)
	require.NoError(t, err)
	require.Equal(t, 3, date().Day())

	c.Credentials = "secrets/node"
	_, err = c.rehearsal(log)
	require.ErrorContains(t, err, "cannot be used with --credentials")
}
