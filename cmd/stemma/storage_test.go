package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

func openStorageAt(dir, bucket string) (release func(), err error) {
	c := &nodeCmd{Dir: dir, Bucket: bucket, Seal: noSeal}
	return c.openStorage(new(node.Config), slog.New(slog.DiscardHandler))
}

// Each would take the other's parts for leftovers that its own parts cover, and delete them.
func TestTwoNodesCannotShareABucketDirectory(t *testing.T) {
	shared := t.TempDir()
	release, err := openStorageAt(t.TempDir(), shared)
	require.NoError(t, err)
	upload := filepath.Join(shared, "a.part.upload")
	require.NoError(t, os.WriteFile(upload, nil, 0o600))

	_, err = openStorageAt(t.TempDir(), shared)
	require.ErrorContains(t, err, "--bucket: directory "+shared+" is already in use")
	require.FileExists(t, upload)

	release()
	release, err = openStorageAt(t.TempDir(), shared)
	require.NoError(t, err)
	release()
}

func TestTheBucketMayBeTheNodesOwnDirectory(t *testing.T) {
	dir := t.TempDir()
	unlock, err := dirlock.Acquire(dir)
	require.NoError(t, err)
	defer unlock()
	release, err := openStorageAt(dir, dir+"/.")
	require.NoError(t, err)
	release()
}
