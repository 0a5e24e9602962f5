package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func (n *node) custody() extent.Extent { return n.Custody(extent.All, today, today).On(today) }

func TestAQuarantinedFileIsInCustody(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		n.disk.Flip("bucket", name, 20)
		n.scrub()
		require.False(t, n.wants().IsEmpty())
		requireExtent(t, ids(1, 3), n.custody())

		n.disk.Delete("bucket", name)
		n.scrub()
		requireExtent(t, ids(1, 3), n.custody()) // it may come back
	})
}

func TestALostPartIsInCustodyWhileTheLogHasIt(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.flush()
		w.sleep(time.Second)
		n.disk.Delete("bucket", n.files("bucket", "")[0])
		n.scrub()
		requireExtent(t, ids(1, 3), n.wants())
		requireExtent(t, ids(1, 3), n.custody())
	})
}

func TestABadBlockStaysOnlyForTheWritesThatNobodyHasConfirmed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		intact := slices.Clone(n.disk.Bytes("bucket", name))
		n.disk.Flip("bucket", name, 20)
		n.scrub()
		bad := n.wants().Keys()
		require.NoError(t, n.Drop(ctx, extent.ByDay{}.With(today, ids(1, 2))))
		n.start()
		requireExtent(t, ids(3, 3).ClipTo(bad), n.custody().ClipTo(bad))

		n.disk.Put("bucket", name, intact)
		n.scrub()
		require.True(t, n.Held(extent.All, today, today).On(today).Contains(ids(3, 3)), "the block can be read again")
	})
}
