package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestKnownAPartIsErasedFromAPackThatCannotBeWritten(t *testing.T) {
	known.Fails(t, "copied-pack-is-never-erased", "the pack is still there", func(t *testing.T) {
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
	})
}
