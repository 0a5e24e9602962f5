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
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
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

func wholeTenant(name string) tenant.Purges {
	return tenant.Purges{{Tenant: name, Before: math.MaxInt64}}
}

func TestAMergeDuringASearchHidesNoRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.withParts(3)
		var merged bool
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Open && !merged {
				merged = true
				require.NoError(t, n.compact(1))
				w.sleep(time.Second)
			}
			return nil
		})
		remnants, err := n.StoredRemnants(ctx, wholeTenant("tenant0"))
		require.NoError(t, err)
		require.True(t, merged)
		require.NotEmpty(t, remnants)
	})
}

func TestRowsInADamagedRecordAreFoundInTheLog(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 7)))
		require.NoError(t, n.append(w.newWrite(today, extent.All, 1)))
		name := n.files("data", ".log")[0]
		content := n.disk.Bytes("data", name)
		content[wal.HeaderBytes+wal.RecordHeaderBytes+100] ^= 1
		n.disk.Put("data", name, content)
		n.start()
		deletion := tenant.PurgeOf("tenant6", &tenant.Scope{ID: 1, MinTime: math.MinInt64, MaxTime: math.MaxInt64})
		remnants, err := n.LoggedRemnants(ctx, tenant.Purges{deletion}, true)
		require.NoError(t, err)
		require.NotEmpty(t, remnants)
	})
}

func TestAShipmentThatBrokeOffIsFoundInTheLog(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.started(store.Config{}), w.started(store.Config{})
		require.NoError(t, source.append(w.newWrite(today, extent.All, 7)))
		wants := extent.ByDay{}.With(today, ids(1, 1))
		m := source.Manifests(wants, 1<<20)[0]
		order := store.ParcelOrder{Number: m.Number, Salt: m.Salt, Wants: wants, To: m.Ends[0]}
		parcel, err := source.ReadParcel(ctx, order, func(size int) []byte { return make([]byte, size) })
		require.NoError(t, err)

		adoption, err := n.Adopt(ctx, wants, m.Records, m.Bytes[0])
		require.NoError(t, err)
		require.NoError(t, adoption.Add(parcel.Bytes, parcel.Tenants))
		adoption.Close()
		w.sleep(time.Second)
		deletion := tenant.PurgeOf("tenant6", &tenant.Scope{ID: 1, MinTime: math.MinInt64, MaxTime: math.MaxInt64})
		remnants, err := n.LoggedRemnants(ctx, tenant.Purges{deletion}, true)
		require.NoError(t, err)
		require.NotEmpty(t, remnants)
	})
}

func TestASearchReadsOnlyTheWritesThatAreNew(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 1)))
		var reads int
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read {
				reads++
			}
			return nil
		})
		search := func() (found, read bool) {
			reads = 0
			remnants, err := n.LoggedRemnants(ctx, wholeTenant("tenant6"), true)
			require.NoError(t, err)
			return len(remnants) > 0, reads > 0
		}
		found, read := search()
		require.True(t, !found && read)
		found, read = search()
		require.False(t, found || read)
		require.NoError(t, n.append(w.newWrite(today, extent.All, 7)))
		found, _ = search()
		require.True(t, found)
	})
}

func TestAStoreTellsOfRowsThatHaveComeAndGone(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(1), w.started(store.Config{})
		w.sleep(time.Minute)
		require.NoError(t, n.fetchTogether(source))
		require.GreaterOrEqual(t, n.Undisturbed(), time.Minute)
		require.NoError(t, n.Release(ctx, extent.All, n.Cells(extent.All, today, today)))
		require.Less(t, n.Undisturbed(), time.Minute)
	})
}
