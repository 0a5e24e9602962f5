package store_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

func TestRowsAreFlushedToABucketWhoseOwnDiskIsFull(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{ReserveBytes: 64 << 10})
		n.bucketDisk = simdisk.New(1)
		n.start()
		n.write(300)
		fill := func() { n.bucketDisk.SetFaults(simdisk.Faults{Capacity: n.bucketDisk.Used()}) }
		fill()
		n.start()
		n.flush()
		require.Zero(t, n.Stats().HeadBytes)

		fill()
		var err error
		for i := 0; err == nil && i < 1000; i++ {
			err = n.append(w.newWrite(today, extent.All, 40))
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "it logs rows that it could not flush")
		n.flush()

		n.bucketDisk.SetFaults(simdisk.Faults{})
		n.write(1)
		n.checkWhole()
	})
}

func TestARestartCountsTheReserveOfTheBucket(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{ReserveBytes: 1 << 20})
		n.bucketDisk = simdisk.New(1)
		n.start()
		n.bucketDisk.SetFaults(simdisk.Faults{Capacity: n.bucketDisk.Used() + 200<<10})
		n.start()
		n.write(1)
	})
}

// hangingSpace is a directory whose file system does not tell its free space while hung is set.
type hangingSpace struct {
	disk.Dir
	*world
	hung bool
}

func (d *hangingSpace) Space() (free, total int64, err error) {
	for i := 0; d.hung && i < 3600; i++ {
		d.sleep(time.Second)
	}
	return d.Dir.Space()
}

func TestStatsDoNotWaitForTheDiskOfTheBucket(t *testing.T) {
	simulate(t, 1, func(w *world) {
		parts := simdisk.New(1)
		dir := &hangingSpace{Dir: parts.Dir(w.main, "bucket"), world: w}
		n := w.started(store.Config{BucketDir: dir})
		before, began := n.Stats().PartsFreeBytes, w.main.Uptime()
		dir.hung = true
		parts.Put("bucket", "filler", []byte{1})
		for range 10 {
			require.Equal(t, before, n.Stats().PartsFreeBytes)
		}
		require.Less(t, w.main.Uptime()-began, 2*time.Second)
		dir.hung = false
		w.sleep(2 * time.Second)
		require.Equal(t, before-1, n.Stats().PartsFreeBytes)
	})
}
