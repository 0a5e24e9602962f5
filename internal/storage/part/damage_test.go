package part_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// smallPart has several blocks, and a series of two pages with extras.
func smallPart(t require.TestingT) []byte {
	all := parttest.Workload(300, 0, 3)
	all = []parttest.Series{all[0], all[60], all[61], all[120], all[180], all[240], all[299]}
	for i := range 300 {
		all[1].Append(all[1].Times[2]+int64(1+i*i), uint64(i/100), []string{"", strings.Repeat("histogram", 30)}[i/150])
	}
	return parttest.Write(t, all, 250)
}

func TestEveryFlippedByteIsFoundAndCostsOnlyItsBlock(t *testing.T) {
	file := smallPart(t)
	r := parttest.Open(t, file)
	blocks := r.Footer().Blocks
	require.Greater(t, len(blocks), 2)
	for at := range int64(len(file)) {
		want := extent.All
		i := slices.IndexFunc(blocks, func(b part.Block) bool { return at < b.Offset+b.Size })
		if i >= 0 {
			want = blocks[i].Keys
		}
		file[at] ^= 0x10
		bad, err := r.Verify(t.Context())
		require.NoError(t, err)
		require.Len(t, bad, 1, "byte %d", at)
		require.Equal(t, want, bad[0].Keys)
		for j, b := range blocks {
			_, err := r.Block(b)
			require.Equal(t, i == j, errors.As(err, new(*part.CorruptError)))
		}
		file[at] ^= 0x10
	}
}

func TestTruncationIsDamage(t *testing.T) {
	file := smallPart(t)
	for n := range file {
		for _, size := range []int{n, len(file)} {
			_, err := part.Open("x", bytes.NewReader(file[:n]), int64(size), nil)
			require.ErrorAs(t, err, new(*part.CorruptError))
		}
	}
}

// flaky counts reads, and fails them while err is set.
type flaky struct {
	io.ReaderAt
	reads int
	err   error
}

func (f *flaky) ReadAt(p []byte, offset int64) (int, error) {
	if f.reads++; f.err != nil {
		return 0, f.err
	}
	return f.ReaderAt.ReadAt(p, offset)
}

func TestIOErrorIsNotDamage(t *testing.T) {
	file := smallPart(t)
	disk := &flaky{ReaderAt: bytes.NewReader(file)}
	r, err := part.Open("x", disk, int64(len(file)), nil)
	require.NoError(t, err)
	disk.err = syscall.EIO
	_, err = r.Block(r.Footer().Blocks[0])
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorAs(t, err, new(*part.CorruptError))
	bad, err := r.Verify(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	require.Empty(t, bad)
}

func TestCacheKeepsRecentBlocksWithinItsBytes(t *testing.T) {
	file := parttest.Write(t, parttest.Workload(3000, 0, 20), 4000)
	disk := &flaky{ReaderAt: bytes.NewReader(file)}
	r, err := part.Open("x", disk, int64(len(file)), part.NewCache(64<<10))
	require.NoError(t, err)
	readsFor := func(blocks ...part.Block) int {
		disk.reads = 0
		for _, b := range blocks {
			_, err := r.Block(b)
			require.NoError(t, err)
		}
		return disk.reads
	}
	blocks := r.Footer().Blocks
	require.Equal(t, len(blocks), readsFor(blocks...))
	require.Zero(t, readsFor(blocks[len(blocks)-2:]...))
	require.Equal(t, 1, readsFor(blocks[0]))
}

// reseal makes the footer's checksum match whatever precedes it.
func reseal(file []byte) {
	if end := len(file) - 8; end >= 16 {
		if start := end - 16 - int(binary.LittleEndian.Uint32(file[end-16:])); start >= 0 {
			binary.LittleEndian.PutUint64(file[end:], xxh3.Hash(file[start:end]))
		}
	}
}

func TestLaterVersionIsNotDamage(t *testing.T) {
	file := smallPart(t)
	b := parttest.Open(t, file).Footer().Blocks[0]
	file[0]++
	_, err := part.Decode("x", b, file[:b.Size])
	require.ErrorIs(t, err, part.ErrVersion)

	file[len(file)-20]++
	reseal(file)
	_, err = part.Open("x", bytes.NewReader(file), int64(len(file)), nil)
	require.ErrorIs(t, err, part.ErrVersion)
}

func TestDumpGoesOnPastDamage(t *testing.T) {
	file := smallPart(t)
	file[0]++
	var out strings.Builder
	require.ErrorAs(t, part.Dump(&out, parttest.Open(t, file), true), new(*part.CorruptError))
	require.Regexp(t, `(?s)7 series, 321 rows.*block 0:.*unreadable.*block 1:.*__name__=`, out.String())
}

// FuzzFooter gets past the checksum, to the parser behind it.
func FuzzFooter(f *testing.F) {
	f.Add(smallPart(f))
	f.Add(parttest.Write(f, nil, 0))
	f.Fuzz(func(t *testing.T, file []byte) {
		file = bytes.Clone(file)
		reseal(file)
		r, err := part.Open("x", bytes.NewReader(file), int64(len(file)), nil)
		if err != nil {
			require.True(t, errors.As(err, new(*part.CorruptError)) || errors.Is(err, part.ErrVersion), "%v", err)
			return
		}
		require.Equal(t, r.Footer().Blocks, r.Footer().BlocksIn(r.Footer().Keys))
		_, err = r.Verify(t.Context())
		require.NoError(t, err)
	})
}

// FuzzBlock decodes bytes that no checksum has vouched for.
func FuzzBlock(f *testing.F) {
	file := smallPart(f)
	for _, b := range parttest.Open(f, file).Footer().Blocks {
		f.Add(file[b.Offset:b.Offset+b.Size], b.Series)
	}
	f.Fuzz(func(t *testing.T, raw []byte, series int64) {
		contents, err := part.Decode("x", part.Block{Keys: extent.All, Series: series}, raw)
		if err != nil {
			return
		}
		all, _ := contents.AllSeries()
		for i := range all {
			is, err := contents.Is(i, &all[i])
			require.NoError(t, err)
			require.True(t, is)
		}
		var samples rows.Samples
		for i := range contents.Len() {
			if contents.Samples(i, math.MinInt64, math.MaxInt64, &samples) == nil {
				require.Len(t, samples.Values, samples.Len())
			}
		}
	})
}

// FuzzSamples round-trips any times and values.
func FuzzSamples(f *testing.F) {
	f.Add(bytes.Repeat([]byte("\x00\x01\x02\x03\xff\xf0\x3f"), 20))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := parttest.Series{Series: rows.Series{Labels: string(data)}}
		for ; len(data) >= 16; data = data[4:] {
			s.Append(int64(binary.LittleEndian.Uint64(data)), binary.LittleEndian.Uint64(data[8:]), "")
		}
		if s.Normalize(); s.Len() > 0 {
			all := []parttest.Series{s}
			requireSame(t, all, parttest.Read(t, parttest.Open(t, parttest.Write(t, all, 0))))
		}
	})
}
