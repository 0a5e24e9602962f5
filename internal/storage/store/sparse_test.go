package store_test

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASparseReserveIsAllocatedAgain(t *testing.T) {
	const reserveBytes = 1 << 20
	path := filepath.Join(t.TempDir(), disk.ReserveName)
	dir, err := disk.OpenDir(filepath.Dir(path))
	require.NoError(t, err)
	room := func() int64 {
		var stat syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &stat))
		return stat.Blocks * 512
	}
	require.NoError(t, disk.SetReserve(dir, reserveBytes))
	whole := room()
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, os.Truncate(path, 2*reserveBytes))

	s, err := store.Open(t.Context(), store.Config{
		Runtime: sched.Real, Dir: dir, Bucket: bucket.InDir(dir), Table: rows.NewSeriesTable(1 << 20), ReserveBytes: reserveBytes,
	})
	require.NoError(t, err)
	require.NoError(t, s.Begin(t.Context(), store.Start{Disk: 1}))
	batch := new(rows.Batch)
	batch.Add(rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "up"))), 0, math.Float64bits(1), "")
	require.NoError(t, s.Commit(t.Context(), []rows.Write{{ID: extent.WriteID{Stream: 1, Seq: 1}, Keys: extent.All, Batch: batch.Pack()}}))
	require.GreaterOrEqual(t, room(), whole)
	_, err = s.Close(t.Context())
	require.NoError(t, err)
}
