package bucket_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Each operation of the deletion fails in turn. The simulated disk cannot punch holes.
func TestAPartThatHasLeftAPackLeavesNoBytes(t *testing.T) {
	members := []pack.Member{{Day: 1, ID: 0xc0, Size: 4}, {Day: 1, ID: 0xc1, Offset: 4, Size: 6}, {Day: 1, ID: 0xc2, Offset: 10, Size: 4}}
	table, secret := pack.Table{ID: 0xc0}, members[1].Name()
	for _, m := range members {
		table.Add(m)
	}
	for failAt, failed := 0, true; failed; failAt++ {
		for _, restart := range []bool{false, true} {
			d := simdisk.New(1)
			d.Put("bucket", table.ID.Name(), append([]byte("leftSECRETrest"), table.Tail()...))
			b, ops := bucket.InDir(d.Dir(sched.Real, "bucket")), 0
			d.SetHook(func(simdisk.Op) error {
				if ops++; ops == failAt+1 {
					return syscall.EIO
				}
				return nil
			})
			err := b.Delete(t.Context(), secret)
			failed = ops > failAt
			d.SetHook(nil)
			if restart {
				d.DropUnsynced()
				b = bucket.InDir(d.Dir(sched.Real, "bucket"))
				require.NoError(t, b.DropUploads())
			} else if err != nil {
				require.NoError(t, b.Delete(t.Context(), secret))
			}
			listed, err := b.List(t.Context())
			require.NoError(t, err)
			want := "left\x00\x00\x00\x00\x00\x00rest"
			if len(listed) == len(members) {
				want = "leftSECRETrest"
			}
			require.Equal(t, want, string(d.Bytes("bucket", table.ID.Name())[:len(want)]), "operation %d, restart %v", failAt, restart)
		}
	}
}

func TestAMarkWhoseSyncFailedDoesNotBringAPartBackAsZeros(t *testing.T) {
	members := []pack.Member{{Day: 1, ID: 0xc0, Size: 5}, {Day: 1, ID: 0xc1, Offset: 5, Size: 6}, {Day: 1, ID: 0xc2, Offset: 11, Size: 4}}
	table := pack.Table{ID: 0xc0}
	for _, m := range members {
		table.Add(m)
	}
	for seed := range uint64(8) { // a failed sync stores the mark by chance
		d := simdisk.New(seed)
		d.Put("bucket", table.ID.Name(), append([]byte("firstsecondrest"), table.Tail()...))
		b := bucket.InDir(d.Dir(sched.Real, "bucket"))
		d.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write {
				d.SetFaults(simdisk.Faults{SyncError: 1})
			}
			return nil
		})
		require.Error(t, b.Delete(t.Context(), members[0].Name()))
		d.SetHook(nil)
		d.SetFaults(simdisk.Faults{})
		require.NoError(t, b.Delete(t.Context(), members[1].Name()))

		d.DropUnsynced()
		require.Equal(t, make([]byte, 11), d.Bytes("bucket", table.ID.Name())[:11])
		listed, err := bucket.InDir(d.Dir(sched.Real, "bucket")).List(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, 1)
	}
}

func TestPartsThatLeaveAPackTogetherShareItsSyncs(t *testing.T) {
	const content = "abcdefgh"
	table := pack.Table{ID: 0xc0}
	var names []string
	for i := range len(content) {
		m := pack.Member{Day: 1, ID: lineage.PartID(0xc0 + i), Offset: int64(i), Size: 1}
		table.Add(m)
		names = append(names, m.Name())
	}
	syncsToDelete := func(parts int) (syncs int) {
		d := simdisk.New(1)
		d.Put("bucket", table.ID.Name(), append([]byte(content), table.Tail()...))
		d.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync {
				syncs++
			}
			return nil
		})
		require.NoError(t, bucket.InDir(d.Dir(sched.Real, "bucket")).Delete(t.Context(), names[:parts]...))
		d.SetHook(nil)

		d.DropUnsynced()
		listed, err := bucket.InDir(d.Dir(sched.Real, "bucket")).List(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, len(content)-parts)
		if len(listed) > 0 {
			require.Equal(t, append(make([]byte, parts), content[parts:]...), d.Bytes("bucket", table.ID.Name())[:len(content)])
		}
		return syncs
	}
	require.Equal(t, syncsToDelete(1), syncsToDelete(len(content)-1))
	require.Less(t, syncsToDelete(len(content)), syncsToDelete(1), "a pack that is left empty needs no marks")
}
