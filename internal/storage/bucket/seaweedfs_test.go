//go:build integration

package bucket_test

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestSeaweedFS(t *testing.T) {
	url, spool := s3test.Start(t), t.TempDir()
	open := func(t *testing.T, url, owner string) bucket.Bucket {
		b, err := bucket.Open(url, owner, spool)
		require.NoError(t, err)
		return b
	}

	t.Run("contract", func(t *testing.T) {
		checkContract(t, open(t, url, "n0"))
		left, err := os.ReadDir(spool)
		require.NoError(t, err)
		require.Empty(t, left)
	})
	t.Run("packs", func(t *testing.T) { checkPacks(t, func() bucket.Bucket { return open(t, url, "n2") }) })
	t.Run("a listing of several pages has only the owner's objects", func(t *testing.T) {
		const objects = 1100 // a page has 1,000
		b := open(t, url, "n1")
		require.NoError(t, put(t, open(t, url, "n10"), "other", []byte(content)))
		require.NoError(t, sched.Each(sched.Real, objects, 8, func(i int) error { return put(t, b, fmt.Sprint(i), []byte(content)) }))
		require.Len(t, list(t, b), objects)
	})
	t.Run("an object that is too large for one request", func(t *testing.T) {
		defer func(usual int64) { *bucket.MaxPutBytes = usual }(*bucket.MaxPutBytes)
		*bucket.MaxPutBytes = 1 << 20
		const size = 40 << 20
		b := open(t, url, "n3")
		require.NoError(t, put(t, b, "long", append(make([]byte, size), content...)))
		end, err := get(t, b, "long", size, len(content))
		require.NoError(t, err)
		require.EqualValues(t, content, end)
	})
	t.Run("a missing bucket is not a missing object", func(t *testing.T) {
		b := open(t, strings.Replace(url, "s3://", "s3://no-", 1), "n0")
		_, err := get(t, b, "a", 0, 1)
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)
		_, err = b.List(t.Context())
		require.Error(t, err)
	})
	t.Run("wrong keys are refused", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
		err := put(t, open(t, url, "n0"), "a", []byte(content))
		require.ErrorContains(t, err, "signature")
		require.NotContains(t, err.Error(), "hunter2")
	})
}
