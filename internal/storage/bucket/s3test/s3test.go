// Package s3test runs a private S3 server for tests. It needs SeaweedFS's `weed`
// on the PATH, so tests that use it carry the build tag `integration`.
package s3test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test/seaweed"
)

// Start runs a server on loopback until the test ends, puts its keys in the
// environment, and returns the URL of an empty bucket.
func Start(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := os.ReadFile(filepath.Join(dir, seaweed.LogFile))
			t.Logf("the end of SeaweedFS's log:\n%s", text[max(len(text)-2000, 0):])
		}
	})
	server, err := seaweed.Start(t.Context(), dir)
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	for name, value := range seaweed.Environment() {
		t.Setenv(name, value)
	}
	return server.URL
}
