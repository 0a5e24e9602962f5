package part_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestASeriesMayBeWrittenInRuns(t *testing.T) {
	all := parttest.Workload(3, 0, 700)
	rapid.Check(t, func(t *rapid.T) {
		var file bytes.Buffer
		w := part.NewWriter(&file, rapid.Int64Range(1, 4096).Draw(t, "block"))
		for i := range all {
			for rest := all[i].Clone(); rest.Len() > 0; {
				n := rapid.IntRange(0, rest.Len()).Draw(t, "run")
				require.NoError(t, w.Extend(&all[i].Series, new(rest.Prefix(n))))
				rest.DropPrefix(n)
			}
		}
		require.ErrorContains(t, w.Extend(&all[2].Series, new(all[2].Prefix(1))), "out of order")
		footer, err := w.Finish(parttest.Footer(1, extent.All))
		require.NoError(t, err)
		require.Equal(t, all, parttest.Read(t, parttest.Open(t, file.Bytes())))
		require.Equal(t, parttest.Open(t, parttest.Write(t, all, 0)).Footer().MaxTime, footer.MaxTime)
		require.EqualValues(t, 3*700, footer.Rows)
	})
}

func TestRunsAreBoundedInDecodedBytes(t *testing.T) {
	const count, extraBytes = 300, 60 << 10 // which compress to almost nothing
	all := parttest.Workload(1, 0, count)
	for i := range count {
		all[0].Extras = append(all[0].Extras, fmt.Sprint(i, strings.Repeat("x", extraBytes)))
	}
	r := parttest.Open(t, parttest.Write(t, all, 0))
	contents, err := r.Block(r.Footer().Blocks[0])
	require.NoError(t, err)
	var got []string
	for run, err := range contents.Runs(0, all[0].Times[5], math.MaxInt64, new(rows.Samples)) {
		require.NoError(t, err)
		require.Less(t, run.Len()*extraBytes, 2*part.RunBytes)
		got = append(got, run.Extras...)
	}
	require.True(t, slices.Equal(all[0].Extras[5:], got))
}

// largestRead notes the size of the largest read of a file.
type largestRead struct {
	*bytes.Reader
	bytes int
}

func (f *largestRead) ReadAt(buf []byte, offset int64) (int, error) {
	f.bytes = max(f.bytes, len(buf))
	return f.Reader.ReadAt(buf, offset)
}

func TestTheSeriesOfALongBlockAreListedWithoutHoldingIt(t *testing.T) {
	all, random := parttest.Workload(5, 0, 1), rand.New(rand.NewPCG(1, 2))
	for i := range int64(700_000) {
		all[2].Append(all[2].Times[0]+1+i, random.Uint64(), "")
	}
	raw := parttest.Write(t, all, 0)
	file := &largestRead{Reader: bytes.NewReader(raw)}
	r, err := part.Open("p", file, file.Size(), nil)
	require.NoError(t, err)
	long := r.Footer().Blocks[0]
	require.True(t, long.IsLong())
	var got []rows.Series
	for contents, err := range r.ScanSeries(r.Footer().Blocks) {
		require.NoError(t, err)
		series, err := contents.AllSeries()
		require.NoError(t, err)
		got = append(got, series...)
	}
	require.Equal(t, []rows.Series{all[0].Series, all[1].Series, all[2].Series, all[3].Series, all[4].Series}, got)
	require.LessOrEqual(t, file.bytes, 1<<20)

	raw[long.Size-1] ^= 1
	for _, err := range r.ScanSeries(r.Footer().Blocks) {
		require.ErrorAs(t, err, new(*part.CorruptError))
	}
}
