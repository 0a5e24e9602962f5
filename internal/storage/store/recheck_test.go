package store_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAPartThatIsGoneForGoodDelaysTheReturnOfNoOther(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, gone, _ := w.onePart()
		n.flushed(3)
		other := slices.DeleteFunc(n.files("bucket", ".part"), func(name string) bool { return name == gone })[0]
		w.sleep(time.Hour)
		n.disk.Delete("bucket", gone)
		n.scrub()
		lost := n.wants()
		require.False(t, lost.IsEmpty())
		for range 3 {
			w.sleep(time.Hour)
			n.disk.SetHook(failReadsOf(other))
			n.scrub()
			require.False(t, lost.Equal(n.wants()))
			n.disk.SetHook(nil)
			w.sleep(30 * time.Second)
			requireExtent(t, lost, n.wants())
		}
	})
}

func TestARetryDoesNotWaitForAReadThatHangs(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		n.failParts(simdisk.Read, syscall.EIO)
		n.scrub()
		require.False(t, n.wants().IsEmpty())
		w.sleep(time.Hour) // so that the rechecker seldom looks

		var hung int
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind != simdisk.Read || op.Dir != "bucket" {
				return nil
			}
			hung++
			sched.Sleep(ctx, n.process, 30*time.Second)
			return syscall.EIO
		})
		retry := func() {
			brief, cancel := w.main.WithTimeout(ctx, time.Second)
			defer cancel()
			began := w.main.Uptime()
			n.Recheck(brief, extent.All, nil)
			require.Less(t, w.main.Uptime()-began, 2*time.Second)
		}
		for range 20 {
			retry()
		}
		require.Less(t, hung, 10, "hung reads pile up")

		n.disk.SetHook(nil)
		w.sleep(30 * time.Second)
		retry()
		n.checkWhole()
	})
}
