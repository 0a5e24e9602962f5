package simdisk_test

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// durableFile returns a disk with the synced file d/f, which holds "old".
func durableFile(t *testing.T, seed uint64) (*simdisk.Disk, disk.Dir, disk.File) {
	t.Helper()
	d := simdisk.New(seed)
	d.Put("d", "f", []byte("old"))
	dir := d.Dir(sched.Real, "d")
	f, err := dir.Open("f")
	require.NoError(t, err)
	return d, dir, f
}

func write(t *testing.T, f disk.File, offset int64, data string) {
	t.Helper()
	_, err := f.WriteAt([]byte(data), offset)
	require.NoError(t, err)
}

func TestBehavesLikeTheOperatingSystem(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		osDir, err := disk.OpenDir(t.TempDir())
		require.NoError(r, err)
		dirs := []disk.Dir{osDir, simdisk.New(1).Dir(sched.Real, "d")}
		for range 30 {
			names := rapid.SampledFrom([]string{"a", "b", "c"})
			name, other := names.Draw(r, "name"), names.Draw(r, "other")
			op, at := rapid.IntRange(0, 4).Draw(r, "op"), rapid.Int64Range(0, 20).Draw(r, "at")
			var outcomes [2]string
			for i, dir := range dirs {
				open := dir.Open
				switch op {
				case 0:
					outcomes[i] = fmt.Sprint(dir.Rename(name, other) == nil)
				case 1:
					outcomes[i] = fmt.Sprint(dir.Remove(name) == nil)
				case 2:
					open = dir.Create
				}
				if f, err := open(name); err == nil {
					_, err = f.WriteAt([]byte(other+name), at)
					require.NoError(r, err)
					if op == 3 {
						require.NoError(r, f.Truncate(at/2))
					}
					buf := make([]byte, 12)
					n, err := f.ReadAt(buf, 3)
					outcomes[i] += fmt.Sprint(string(buf[:n]), err, f.Close())
				}
				entries, err := dir.List()
				outcomes[i] += fmt.Sprint(entries, err)
			}
			require.Equal(r, outcomes[0], outcomes[1])
		}
	})
}

func TestKillKeepsThePageCache(t *testing.T) {
	d, _, f := durableFile(t, 1)
	write(t, f, 3, " new")
	d.Detach()
	require.ErrorIs(t, f.Sync(), simdisk.ErrDetached)
	require.Equal(t, "old new", string(d.Bytes("d", "f")))
	d.DropUnsynced()
	require.Equal(t, "old", string(d.Bytes("d", "f")))
}

func TestPowerCutKeepsWhatWasSyncedAndAnyOfTheRest(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		d, dir, f := durableFile(t, seed)
		write(t, f, 3, string(bytes.Repeat([]byte("x"), 2000)))
		require.NoError(t, dir.Rename("f", "g"))
		d.PowerCut()
		require.Len(t, d.Files("d"), 1)
		name := d.Files("d")[0].Name
		data := d.Bytes("d", name)
		require.Equal(t, "old", string(data[:3]))
		seen[name] = true
		switch {
		case bytes.IndexByte(data, 0) >= 0:
			seen["reordered"] = true
		case len(data) == 3:
			seen["dropped"] = true
		case len(data) == 2003:
			seen["kept"] = true
		default:
			seen["torn"] = true
		}
	}
	require.Len(t, seen, 6, "%v", seen)
}

func TestFailedSyncCanLoseBytesForGood(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		d, _, f := durableFile(t, seed)
		write(t, f, 3, " new")
		d.SetFaults(simdisk.Faults{SyncError: 1})
		require.ErrorIs(t, f.Sync(), syscall.EIO)
		d.SetFaults(simdisk.Faults{})
		require.NoError(t, f.Sync())
		require.Equal(t, "old new", string(d.Bytes("d", "f")))
		if string(d.Durable().Bytes("d", "f")) == "old" {
			lost++
		}
	}
	require.Positive(t, lost)
}

func TestFullDiskWritesWhatFits(t *testing.T) {
	d, _, f := durableFile(t, 1)
	d.SetFaults(simdisk.Faults{Capacity: 5})
	n, err := f.WriteAt([]byte("12345"), 2)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 3, n)
}

func TestCrashBeforeCountsOnlyChanges(t *testing.T) {
	d, dir, f := durableFile(t, 1)
	d.CrashBefore(2, d.DropUnsynced)
	write(t, f, 0, "new")
	_, err := dir.List()
	require.NoError(t, err)
	require.ErrorIs(t, f.Sync(), simdisk.ErrDetached)
	require.Equal(t, "old", string(d.Bytes("d", "f")))
}
