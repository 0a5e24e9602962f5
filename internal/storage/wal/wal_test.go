package wal_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const magic, name = wal.Magic("TEST"), "file"

var scanner = wal.Scanner{Magic: magic, Runtime: sched.Real, Workers: 4}

func create(t testing.TB, d *simdisk.Disk, heads ...[]byte) *wal.Writer {
	w, err := wal.Create(d.Dir(sched.Real, ""), name, magic, 42, heads...)
	require.NoError(t, err)
	return w
}

func add(t testing.TB, w *wal.Writer, head string, bodyBytes int) wal.Location {
	location, err := w.Add([]byte(head), bytes.Repeat([]byte(head[:1]), bodyBytes))
	require.NoError(t, err)
	return location
}

func scan(t testing.TB, d *simdisk.Disk) (c *wal.Contents, heads string) {
	c, err := scanner.Open(d.Dir(sched.Real, ""), name, 0)
	require.NoError(t, err)
	for _, r := range c.Records {
		heads += string(r.Head)
	}
	return c, heads
}

// threeCommits writes the records a, then b and c, then d.
func threeCommits(t testing.TB) (*simdisk.Disk, []wal.Location) {
	d := simdisk.New(1)
	w := create(t, d)
	var locations []wal.Location
	for _, group := range []string{"a", "bc", "d"} {
		for _, head := range group {
			locations = append(locations, add(t, w, string(head), 20))
		}
		require.NoError(t, w.Commit())
	}
	return d, locations
}

func TestAFlipCostsAtMostItsOwnRecord(t *testing.T) {
	d, locations := threeCommits(t)
	data := d.Bytes("", name)
	for offset := range locations[3].End() {
		d.Put("", name, data)
		d.Flip("", name, offset)
		c, _ := scan(t, d)
		require.NotEmpty(t, c.Damage, "offset %d", offset)
		var scratch []byte
		for i, p := range locations {
			body, err := c.Body(p, &scratch)
			if offset >= p.Offset && offset < p.End() {
				require.ErrorIs(t, err, wal.ErrCorrupt)
			} else {
				require.Equal(t, strings.Repeat("abcd"[i:i+1], 20), string(body))
			}
			headHit := offset >= p.Offset && offset < p.End()-20
			var found bool
			for _, r := range c.Records {
				found = found || r.Location == p && r.BodyLost == (err != nil)
			}
			require.Equal(t, !headHit, found, "offset %d, record %d", offset, i)
		}
	}
}

func TestATornTailIsNotDamage(t *testing.T) {
	for seed := range uint64(500) {
		d := simdisk.New(seed)
		w := create(t, d)
		add(t, w, "a", 700)
		require.NoError(t, w.Commit())
		for _, head := range "bcd" {
			add(t, w, string(head), 700)
		}
		require.NoError(t, w.Write())
		d.PowerCut()

		c, heads := scan(t, d)
		require.Empty(t, c.Damage, "seed %d", seed)
		require.Contains(t, []string{"a", "ab", "abc", "abcd"}, heads, "seed %d", seed)
		w, err := c.Resume()
		require.NoError(t, err)
		add(t, w, "e", 700)
		require.NoError(t, w.Commit())
		d.PowerCut()
		c, after := scan(t, d)
		require.Empty(t, c.Damage, "seed %d", seed)
		require.Equal(t, heads+"e", after, "seed %d", seed)
	}
}

func TestACutBelowAKnownLengthIsDamage(t *testing.T) {
	d := simdisk.New(1)
	w := create(t, d, []byte("a"), []byte("b"))
	base := w.Size()
	last := add(t, w, "c", 0)
	require.NoError(t, w.Commit())
	data := d.Bytes("", name)
	for size := range last.End() {
		d.Put("", name, data[:size])
		c, _ := scan(t, d)
		require.Equal(t, size < base, len(c.Damage) > 0, "size %d", size)
		intact, err := scanner.Verify(d.Dir(sched.Real, ""), name, last.End())
		require.NoError(t, err)
		require.False(t, intact)
	}
}

func TestAFailedWriteLeavesNothingAndAFailedSyncEndsTheFile(t *testing.T) {
	d := simdisk.New(1)
	w := create(t, d)
	d.SetFaults(simdisk.Faults{Capacity: d.Used() + 200})
	add(t, w, "a", 10)
	add(t, w, "b", 1000)
	require.ErrorIs(t, w.Commit(), syscall.ENOSPC)
	require.False(t, w.Broken())
	add(t, w, "c", 10)
	require.NoError(t, w.Commit())
	_, heads := scan(t, d)
	require.Equal(t, "c", heads)

	d.SetFaults(simdisk.Faults{SyncError: 1})
	add(t, w, "d", 10)
	require.Error(t, w.Commit())
	d.SetFaults(simdisk.Faults{})
	add(t, w, "e", 10)
	require.Error(t, w.Commit())
	require.True(t, w.Broken())
}

func TestRecordsInsideABodyAreNotBelieved(t *testing.T) {
	inner, _ := threeCommits(t)
	d := simdisk.New(1)
	w := create(t, d)
	outer, err := w.Add([]byte("x"), inner.Bytes("", name))
	require.NoError(t, err)
	add(t, w, "y", 1)
	require.NoError(t, w.Commit())
	d.Flip("", name, outer.Offset)
	_, heads := scan(t, d)
	require.Equal(t, "y", heads)
}

func TestStripesFindEveryRecordOnce(t *testing.T) {
	d := simdisk.New(1)
	w := create(t, d)
	var want strings.Builder
	for i, size := range []int{5 << 20, 100, 12 << 20, 0, 300 << 10, 7 << 20, 1} {
		add(t, w, fmt.Sprint(i), size)
		fmt.Fprint(&want, i)
	}
	require.NoError(t, w.Commit())
	c, heads := scan(t, d)
	require.Empty(t, c.Damage)
	require.Equal(t, want.String(), heads)
}

func TestUnreadableBytesAreDamageUnlessTheErrorPasses(t *testing.T) {
	d, _ := threeCommits(t)
	d.SetFaults(simdisk.Faults{ReadError: 0.3})
	c, err := scanner.Open(d.Dir(sched.Real, ""), name, 0)
	for err != nil { // opening may fail too
		c, err = scanner.Open(d.Dir(sched.Real, ""), name, 0)
	}
	require.Empty(t, c.Damage)

	d.SetFaults(simdisk.Faults{})
	reads := 0
	d.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Read {
			if reads++; reads > 1 {
				return syscall.EIO
			}
		}
		return nil
	})
	c, heads := scan(t, d)
	require.Empty(t, heads)
	require.NotEmpty(t, c.Damage)
}

func TestALaterVersionIsRefused(t *testing.T) {
	d, _ := threeCommits(t)
	data := d.Bytes("", name)
	data[4]++
	binary.LittleEndian.PutUint64(data[24:], xxh3.Hash(data[:24]))
	d.Put("", name, data)
	_, err := scanner.Open(d.Dir(sched.Real, ""), name, 0)
	require.ErrorIs(t, err, wal.ErrVersion)
}

// FuzzScan overwrites and cuts a good file. Whatever is left, a scan must return
// only records that were written, and Resume must not make matters worse.
func FuzzScan(f *testing.F) {
	f.Add(uint16(0), []byte{}, uint16(1000))
	f.Add(uint16(70), []byte("\xd7REC\xd7REC"), uint16(300))
	f.Fuzz(func(t *testing.T, at uint16, patch []byte, size uint16) {
		d, locations := threeCommits(t)
		data := d.Bytes("", name)
		data = append(data, patch[copy(data[int(at)%len(data):], patch):]...)
		d.Put("", name, data[:min(int(size), len(data))])
		c, heads := scan(t, d)
		for _, r := range c.Records {
			require.Equal(t, locations[r.Head[0]-'a'], r.Location)
		}
		_, err := c.Resume()
		require.NoError(t, err)
		_, after := scan(t, d)
		require.Equal(t, heads, after)
	})
}
