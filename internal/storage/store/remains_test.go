package store_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// requireRemnantOf restarts the node until it no longer opens its kept log, which must still be taken to have the tenant.
func (n *node) requireRemnantOf(name string) {
	for range 3 {
		require.Contains(n.t, n.Tenants(extent.All), name)
		remnants, err := n.LoggedRemnants(ctx, tenant.Purges{{Tenant: name, Before: math.MaxInt64}}, true)
		require.NoError(n.t, err)
		require.NotEmpty(n.t, remnants)
		n.start()
		n.sleep(time.Second)
	}
}

func TestRowsThatWereReleasedUnflushedAreFoundInTheLog(t *testing.T) {
	for name, parked := range map[string]extent.Ranges{"from a head": nil, "parked": {extent.All}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				n.ParkOn(parked)
				n.write(2)
				require.NoError(t, n.Release(ctx, extent.All, []store.Cell{n.cell(today)}))
				require.Empty(t, n.files("bucket", ""))
				n.requireRemnantOf("tenant6")
			})
		})
	}
}

func TestRowsWhoseFsyncFailedAreFoundInTheLog(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 1)))
		n.disk.SetFaults(simdisk.Faults{SyncError: 1})
		require.Error(t, n.append(w.newWrite(today, extent.All, 7)))
		n.disk.SetFaults(simdisk.Faults{})
		for name, want := range map[string]int{"tenant6": 1, "other": 0} {
			remnants, err := n.LoggedRemnants(ctx, tenant.Purges{{Tenant: name, Before: math.MaxInt64}}, true)
			require.NoError(t, err)
			require.Len(t, remnants, want, name)
		}
	})
}

func TestLabelsThatWereShippedWithoutRowsAreFoundInTheLog(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.started(store.Config{}), w.started(store.Config{})
		require.NoError(t, source.append(w.newWrite(today, extent.All, 7), w.newWrite(today, extent.All, 1)))
		wants := extent.ByDay{}.With(today, ids(2, 2))
		m := source.Manifests(wants, 1<<20)[0]
		order := store.ParcelOrder{Number: m.Number, Salt: m.Salt, Wants: wants, To: m.Ends[0]}
		parcel, err := source.ReadParcel(ctx, order, func(size int) []byte { return make([]byte, size) })
		require.NoError(t, err)

		adoption, err := n.Adopt(ctx, wants, m.Records, m.Bytes[0])
		require.NoError(t, err)
		require.NoError(t, adoption.Add(parcel.Bytes, parcel.Tenants))
		require.NoError(t, adoption.Commit())
		adoption.Close()
		n.flush()
		w.sleep(time.Second)
		n.requireRemnantOf("tenant6")
	})
}
