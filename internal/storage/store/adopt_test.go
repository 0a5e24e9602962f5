package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
)

func TestShipmentsShareTheRoomOnTheDisk(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 1<<20})
		share := n.RoomToAdopt() * 2 / 3
		first, err := n.Adopt(ctx, nil, 1, share)
		require.NoError(t, err)
		_, err = n.Adopt(ctx, nil, 1, share)
		require.ErrorIs(t, err, store.ErrNoRoomToAdopt)

		first.Close()
		require.Greater(t, n.RoomToAdopt(), share)
	})
}

func TestAStartOnAFullDiskFlushesWhatItReplays(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 100_000})
		n.write(100)
		n.kill()
		n.cfg.ReserveBytes *= 10 // which no longer fits
		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 50_000})
		n.start()
		w.sleep(10 * time.Second)
		n.judge(kept.Safe)
		require.Empty(t, n.files("data", ".log"))
		n.checkWhole()
	})
}
