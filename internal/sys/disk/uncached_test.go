package disk_test

import (
	"crypto/rand"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestUncachedReadsAnyRange(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	f, err := dir.Create("file")
	require.NoError(t, err)
	data := make([]byte, 3<<20+77)
	_, _ = rand.Read(data) // it never fails
	_, err = f.WriteAt(data, 0)
	require.NoError(t, err)
	f = disk.Uncached(f)
	defer f.Close()

	for _, offset := range []int{0, 1, 4095, 4096, 1<<20 + 5, len(data) - 1, len(data)} {
		for _, size := range []int{1, 4096, 1 << 20, 2<<20 + 3} {
			buf, want := make([]byte, size), data[offset:min(offset+size, len(data))]
			n, err := f.ReadAt(buf, int64(offset))
			require.Equal(t, want, buf[:n])
			if n < size {
				require.ErrorIs(t, err, io.EOF)
			} else {
				require.NoError(t, err)
			}
		}
	}

	// A scrub's reads are paced, and those take another method if the file has it.
	scrub := pace.New(pace.Config{Runtime: sched.Real}).For(t.Context(), pace.Scrub)
	buf := make([]byte, 77)
	_, err = pace.ReaderAt(scrub, f).ReadAt(buf, 5)
	require.NoError(t, err)
	require.Equal(t, data[5:82], buf)
	_, err = pace.ReaderAt(scrub, disk.Section(f, 3, 80)).ReadAt(buf, 2)
	require.NoError(t, err)
	require.Equal(t, data[5:82], buf)
}

func TestTheReserveIsGivenBackByHalves(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, disk.SetReserve(dir, 1<<20))
	require.True(t, disk.HalveReserve(dir, 300<<10))
	require.False(t, disk.HalveReserve(dir, 300<<10))
	entries, err := dir.List()
	require.NoError(t, err)
	require.Equal(t, []disk.Entry{{Name: disk.ReserveName, Size: 512 << 10}}, entries)
}
