package disk_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// There are more files than pieces in flight, so one that kept its turn would hang the rest.
func TestBulkFilesShareTheDiskThoughSomeAreAbandoned(t *testing.T) {
	const files = 12
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	ctx := pace.New(pace.Config{Runtime: sched.Real}).For(t.Context(), pace.Merge)
	want := make([]byte, 5<<19)
	_, _ = rand.Read(want)

	require.NoError(t, sched.Each(sched.Real, files, files, func(i int) error {
		file, err := dir.Create(strconv.Itoa(i))
		if err != nil {
			return err
		}
		file = disk.Bulk(ctx, file)
		defer file.Close()
		if i%3 == 0 {
			disk.SkipCache(file)
		}
		out := io.NewOffsetWriter(file, 0)
		for piece := range slices.Chunk(want, 1+i*len(want)/files+4096) {
			if _, err := out.Write(piece); err != nil {
				return err
			}
		}
		if i%2 == 1 {
			return nil
		}
		return file.Sync()
	}))
	for i := range files {
		got, err := os.ReadFile(filepath.Join(path, strconv.Itoa(i)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), "file %d", i)
	}
}
