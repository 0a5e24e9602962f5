package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

func TestARestartCountsTheReserveThatIsThere(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 1 << 20})
		n.write(1)
		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 200<<10})
		n.start()
		n.write(1)
	})
}

func TestWhatIsLeftOfTheReserveCounts(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 1 << 20})
		n.write(1)
		n.fill()
		capacity := n.disk.Used()
		n.flush()
		n.disk.SetFaults(simdisk.Faults{Capacity: capacity + 200<<10})
		n.write(1)
	})
}

func TestAFlushGivesBackTheReserveOfItsRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 4 << 10})
		n.write(1000)
		before := len(n.disk.Bytes("data", disk.ReserveName))
		n.flush()
		w.sleep(time.Hour)
		require.Less(t, len(n.disk.Bytes("data", disk.ReserveName)), before/4)
	})
}

func TestALogThatFillsTheDiskIsFlushedAtOnce(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 1 << 20})
		n.write(100)
		n.fill()
		var err error
		for err == nil {
			err = n.append(w.newWrite(today, extent.All, 40))
		}
		require.True(t, disk.Full(err))
		w.sleep(10 * time.Second)
		require.NotEmpty(t, n.Parts())
		n.write(1)
	})
}
