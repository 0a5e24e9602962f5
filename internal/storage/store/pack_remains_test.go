package store_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestATenantIsFoundInAPackThatCannotBeSynced(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(1), w.started(store.Config{})
		require.NoError(t, source.compact(6))
		require.NoError(t, n.fetchTogether(source))
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Sync {
				return syscall.EIO
			}
			return nil
		})
		gone := extent.All.Split(2)[0]
		require.NoError(t, n.Release(ctx, gone, n.Cells(gone, today, today)))
		w.sleep(time.Second)
		content := n.disk.Bytes("bucket", n.files("bucket", pack.Suffix)[0])
		for i := range 7 {
			name := fmt.Sprint("tenant", i)
			if gone.Contains(rows.TenantRange(name).Last) && bytes.Contains(content, []byte(name)) {
				found, err := n.StoredRemnants(ctx, tenant.Purges{{Tenant: name, Before: math.MaxInt64}})
				require.True(t, err != nil || len(found) > 0, "the search passed over the pack")
			}
		}
	})
}

func TestAStartRemembersAPackThatItCouldNotClear(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(1), w.started(store.Config{})
		require.NoError(t, source.compact(6))
		require.NoError(t, n.fetchTogether(source))
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Sync {
				return syscall.EIO
			}
			return nil
		})
		gone := extent.All.Split(2)[0]
		require.NoError(t, n.Release(ctx, gone, n.Cells(gone, today, today)))
		w.sleep(time.Second)

		restarted, err := bucket.Local(n.disk.Dir(w.main, "bucket"))
		require.NoError(t, err)
		require.Equal(t, n.files("bucket", pack.Suffix), restarted.Leftovers())
		n.disk.SetHook(nil)
		require.Empty(t, restarted.Leftovers())
	})
}

func TestAPartIsErasedFromAPackThatCannotBeWritten(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(1), w.started(store.Config{})
		require.NoError(t, source.compact(6))
		require.NoError(t, n.fetchTogether(source))
		name := n.files("bucket", pack.Suffix)[0]
		n.disk.SetHook(func(op simdisk.Op) error {
			if (op.Kind == simdisk.Write || op.Kind == simdisk.Truncate) && strings.HasPrefix(op.Name, name) {
				return syscall.EACCES
			}
			return nil
		})

		keys := extent.All.Split(2)[0]
		n.saved[today] = n.saved[today].Without(keys)
		require.NoError(t, n.Release(ctx, keys, n.Cells(keys, today, today)))
		w.sleep(time.Hour)
		require.NotContains(t, n.files("bucket", ""), name, "the pack is still there")
		n.checkWhole()
	})
}
