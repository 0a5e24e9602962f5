package bucket_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
