package sealfile_test

import (
	"io/fs"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// owner plays the store: it knows writes 1 to count of one stream.
type owner struct {
	*sealfile.Writer
	disk  *simdisk.Disk
	count uint32
}

func writes(first, last uint32) []sealfile.Day {
	ids := extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last})
	return []sealfile.Day{{Day: 0, Known: extent.Known{Extent: extent.Of(extent.All, ids), Times: extent.Times{}.With(ids, 5, 5)}}}
}

func start(t *testing.T, seed uint64) *owner {
	o := &owner{disk: simdisk.New(seed), count: 1}
	o.Writer = sealfile.NewWriter(o.disk.Dir(sched.Real, ""), sched.Real, quorum.Seal{Start: 9}, func() []sealfile.Day { return writes(1, o.count) })
	require.NoError(t, o.Rewrite())
	return o
}

func (o *owner) commit() error {
	defer func() { o.count++ }()
	return o.Add(writes(o.count+1, o.count+1))
}

func read(d *simdisk.Disk) (*sealfile.Contents, error) {
	return sealfile.Read(d.Dir(sched.Real, ""), sched.Real)
}

func TestWritesAfterTheHighestMarkAreAbandoned(t *testing.T) {
	disk := simdisk.New(1)
	writer := sealfile.NewWriter(disk.Dir(sched.Real, ""), sched.Real, quorum.Seal{}, func() []sealfile.Day { return nil })
	promise := func(day extent.Day, stream extent.StreamID, seq uint32) sealfile.Promise {
		return sealfile.Promise{Day: day, Keys: extent.All, Last: extent.WriteID{Stream: stream, Seq: seq}}
	}
	require.NoError(t, writer.Raise([]sealfile.Promise{promise(1, 0xa, 7), promise(1, 0xb, 0), promise(0, 0xc, 1)}))
	require.NoError(t, writer.Raise([]sealfile.Promise{promise(1, 0xa, 5)}))
	want := extent.Of(extent.All, extent.IDsOf(
		extent.Run{Stream: 0xa, First: 8, Last: math.MaxUint32}, extent.Run{Stream: 0xb, First: 1, Last: math.MaxUint32}))

	c, err := read(disk)
	require.NoError(t, err)
	require.Len(t, c.Days, 2)
	require.Equal(t, want, c.Days[1].Abandoned)

	writer.Expire(1)
	require.NoError(t, writer.Rewrite())
	c, err = read(disk)
	require.NoError(t, err)
	require.Equal(t, []sealfile.Day{{Day: 1, Abandoned: want}}, c.Days)
}

func TestAWriteIsAbandonedIfAndOnlyIfItHasNoPromise(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const writes = 300
		disk := simdisk.New(1)
		writer := sealfile.NewWriter(disk.Dir(sched.Real, ""), sched.Real, quorum.Seal{}, func() []sealfile.Day { return nil })
		promised := map[uint32]bool{}
		for _, seq := range append([]uint32{0}, rapid.SliceOfN(rapid.Uint32Range(1, writes), 0, writes).Draw(t, "promised")...) {
			promised[seq] = true
			require.NoError(t, writer.Raise([]sealfile.Promise{{Keys: extent.All, Last: extent.WriteID{Stream: 1, Seq: seq}}}))
			if rapid.IntRange(0, 9).Draw(t, "rewrite") == 0 {
				require.NoError(t, writer.Rewrite())
			}
		}
		c, err := read(disk)
		require.NoError(t, err)
		for seq := uint32(1); seq <= writes; seq++ {
			if abandoned := c.Days[0].Abandoned.IDs().Has(extent.WriteID{Stream: 1, Seq: seq}); abandoned || len(promised) <= 64 { // or old gaps are dropped
				require.NotEqual(t, promised[seq], abandoned, "write %d", seq)
			}
		}
	})
}

func TestTheSealHasEverythingAndStaysSmall(t *testing.T) {
	o := start(t, 1)
	proofs := []quorum.Proof{{Keys: extent.All, Since: 2}}
	require.NoError(t, o.SetProofs(proofs))
	for range 20_000 {
		require.NoError(t, o.commit())
	}
	require.Less(t, o.disk.Used(), int64(300<<10))
	c, err := read(o.disk)
	require.NoError(t, err)
	require.Equal(t, &sealfile.Contents{Seal: quorum.Seal{Start: 9, Proofs: proofs}, Days: writes(1, o.count)}, c)

	file, err := o.disk.Dir(sched.Real, "").Open(sealfile.FileName)
	require.NoError(t, err)
	var dump strings.Builder
	require.NoError(t, sealfile.Dump(&dump, file))
	require.Contains(t, dump.String(), "Start:9")
}

func TestAfterSuccessTheSealIsCompleteOrAbsent(t *testing.T) {
	var intact, absent int
	for seed := range uint64(20) {
		o := start(t, seed)
		for range 100 {
			o.disk.SetFaults(simdisk.Faults{WriteError: 0.1, SyncError: 0.1})
			if o.commit() != nil {
				continue
			}
			o.disk.SetFaults(simdisk.Faults{})
			c, err := read(o.disk)
			if err != nil {
				require.ErrorIs(t, err, fs.ErrNotExist)
				absent++
				continue
			}
			require.Equal(t, writes(1, o.count), c.Days)
			intact++
		}
	}
	require.Positive(t, min(intact, absent))
}

func TestARemovedSealComesBack(t *testing.T) {
	o := start(t, 1)
	o.disk.SetFaults(simdisk.Faults{Capacity: 1})
	require.NoError(t, o.commit())
	require.False(t, o.Intact())
	o.disk.SetFaults(simdisk.Faults{})
	for range 1000 {
		require.NoError(t, o.commit())
	}
	c, err := read(o.disk)
	require.NoError(t, err)
	require.Equal(t, writes(1, o.count), c.Days)
}

func TestAnyFlipVoidsTheSeal(t *testing.T) {
	o := start(t, 1)
	require.NoError(t, o.commit())
	data := o.disk.Bytes("", sealfile.FileName)
	for offset := range int64(len(data)) {
		o.disk.Put("", sealfile.FileName, data)
		o.disk.Flip("", sealfile.FileName, offset)
		_, err := read(o.disk)
		require.Error(t, err, "offset %d", offset)
	}
}

func TestASealThatHasLostItsFirstBytesStillShowsTheLaterWrites(t *testing.T) {
	for _, c := range []struct{ commits, lostBytes int }{{0, wal.HeaderBytes}, {50, 4096}, {1000, 4096}} {
		o := start(t, 1)
		for range c.commits {
			require.NoError(t, o.commit())
		}
		data := o.disk.Bytes("", sealfile.FileName)
		clear(data[:c.lostBytes])
		o.disk.Put("", sealfile.FileName, data)
		found, err := read(o.disk)
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.Len(t, found.Days, 1)
		require.True(t, found.Days[0].Known.Extent.IDs().Has(extent.WriteID{Stream: 1, Seq: o.count}))
	}
}

func TestAFlipInASealHidesNoLaterWrite(t *testing.T) {
	o := start(t, 1)
	for range 50 {
		require.NoError(t, o.commit())
	}
	o.disk.Flip("", sealfile.FileName, 1000)
	found, err := read(o.disk)
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.GreaterOrEqual(t, found.Days[0].Known.Extent.IDs().Count(), int64(o.count-1))
}

// FuzzRead gives Read any record under a good checksum.
func FuzzRead(f *testing.F) {
	known, err := writes(1, 3)[0].Known.MarshalBinary()
	require.NoError(f, err)
	f.Add(append([]byte("K\x00\x00\x00\x00"), known...))
	f.Add([]byte("S\xa1\x02\x09"))
	f.Fuzz(func(t *testing.T, record []byte) {
		d := simdisk.New(1)
		_, err := wal.Create(d.Dir(sched.Real, ""), sealfile.FileName, sealfile.Magic, 1, record, record)
		require.NoError(t, err)
		if c, err := read(d); err == nil {
			require.LessOrEqual(t, len(c.Days), 1)
		}
	})
}
