package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestFreeSpaceIsThatOfTheFullerDisk(t *testing.T) {
	const size = 1 << 20
	simulate(t, 1, func(w *world) {
		parts := simdisk.New(1)
		parts.SetFaults(simdisk.Faults{Capacity: size})
		n := w.newNode(store.Config{BucketDir: parts.Dir(w.main, "bucket")})
		n.disk.SetFaults(simdisk.Faults{Capacity: 2 * size})
		n.start()

		parts.Put("bucket", "filler", make([]byte, size/2))
		stats := n.Stats()
		require.Equal(t, []int64{size / 2, size}, []int64{stats.FreeBytes, stats.TotalBytes})

		n.disk.Put("data", "filler", make([]byte, 3*size/2))
		stats = n.Stats()
		require.EqualValues(t, 2*size, stats.TotalBytes)
		require.Equal(t, []int64{size / 2, size}, []int64{stats.PartsFreeBytes, stats.PartsTotalBytes})
	})
}
