package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// A salvage goes around what a disk cannot read, and stops for any other error.
func TestASalvageTakesOneObjectThatS3RefusesForDamage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		if strings.HasSuffix(r.URL.Path, "/bad") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("rows"))
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := (&salvageCmd{Bucket: "s3://bucket?region=test&endpoint=" + server.URL, Cluster: "c", ID: "n0"}).openBucket(t.TempDir())
	require.NoError(t, err)
	read := func(name string) error {
		object, err := b.Open(t.Context(), name)
		require.NoError(t, err)
		defer object.Close()
		_, err = object.ReadAt(make([]byte, 4), 0)
		return err
	}
	require.NoError(t, read("good"))
	require.True(t, disk.Unreadable(read("bad")))
}
