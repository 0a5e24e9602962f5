package bucket_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func put(t *testing.T, b bucket.Bucket, name string, data []byte) error {
	upload, err := b.Create(t.Context(), name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := io.Copy(upload, io.LimitReader(bytes.NewReader(data), int64(len(data)))); err != nil {
		return err
	}
	return upload.Commit()
}

func get(t *testing.T, b bucket.Bucket, name string, offset int64, n int) ([]byte, error) {
	object, err := b.Open(t.Context(), name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	buf := make([]byte, n)
	n, err = object.ReadAt(buf, offset)
	return buf[:n], err
}

func list(t *testing.T, b bucket.Bucket) []disk.Entry {
	entries, err := b.List(t.Context())
	require.NoError(t, err)
	return entries
}

// checkContract tests what every driver promises, on an empty bucket.
func checkContract(t *testing.T, b bucket.Bucket) {
	large := make([]byte, 20<<20) // more than S3 keeps in memory
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)

	upload, err := b.Create(t.Context(), "aborted")
	require.NoError(t, err)
	_, err = upload.Write(large)
	require.NoError(t, err)
	require.Empty(t, list(t, b))
	upload.Abort()
	require.ErrorIs(t, upload.Commit(), fs.ErrClosed)

	require.NoError(t, put(t, b, "small", []byte("0123456789")))
	require.NoError(t, put(t, b, "large", large))
	require.Equal(t, []disk.Entry{{Name: "large", Size: 20 << 20}, {Name: "small", Size: 10}}, list(t, b))

	got, err := get(t, b, "large", 1, len(large)-2)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large[1:len(large)-1], got))
	got, err = get(t, b, "small", 0, 1)
	require.NoError(t, err)
	require.Equal(t, "0", string(got))
	got, err = get(t, b, "small", 7, 5)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "789", string(got))
	for _, offset := range []int64{10, 11} {
		got, err = get(t, b, "small", offset, 5)
		require.ErrorIs(t, err, io.EOF)
		require.Empty(t, got)
	}

	for range 2 {
		require.NoError(t, b.Delete(t.Context(), "small"))
	}
	_, err = get(t, b, "small", 0, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, b.Delete(t.Context(), "large"))
	require.Empty(t, list(t, b))
}

func TestLocal(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "crashed.upload"), nil, 0o600))
	b, err := bucket.Open(dir, "", "")
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(dir, "crashed.upload"), "it may be another node's, in progress")
	require.NoError(t, b.DropUploads())
	checkContract(t, b)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestLocalObjectIsWholeOrAbsentAfterPowerCut(t *testing.T) {
	data := bytes.Repeat([]byte("part"), 5000)
	for seed := range uint64(200) {
		d := simdisk.New(seed)
		b, err := bucket.Local(d.Dir(sched.Real, "bucket"))
		require.NoError(t, err)
		d.CrashBefore(1+int(seed%8), d.PowerCut)
		committed := put(t, b, "a", data) == nil
		d.SetHook(nil)
		d.PowerCut()

		b, err = bucket.Local(d.Dir(sched.Real, "bucket"))
		require.NoError(t, err)
		if committed || len(d.Files("bucket")) > 0 {
			require.Equal(t, []disk.Entry{{Name: "a", Size: int64(len(data))}}, list(t, b), "seed %d", seed)
			require.Equal(t, data, d.Bytes("bucket", "a"), "seed %d", seed)
		}
	}
}

func TestASeriesIsCheckedUntilThatSucceeds(t *testing.T) {
	refuse := func(context.Context) error { return fs.ErrPermission }
	allow := func(context.Context) error { return nil }
	ctx := new(bucket.Series).Context(t.Context())
	require.Error(t, bucket.CheckOnce(ctx, refuse))
	require.Error(t, bucket.CheckOnce(ctx, refuse))
	require.NoError(t, bucket.CheckOnce(ctx, allow))
	require.NoError(t, bucket.CheckOnce(ctx, refuse))
	require.Error(t, bucket.CheckOnce(t.Context(), refuse), "other uploads are checked each")
}
