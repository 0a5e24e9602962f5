package part_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// withALongSeries returns a part whose first block has so many series, the last of about 3 MB. Its times come in pairs.
func withALongSeries(t *testing.T, series int) []byte {
	all, random := parttest.Workload(series, 0, 20), rand.New(rand.NewPCG(1, 2))
	long := &all[series-1].Samples
	for i := range int64(400_000) {
		long.Append(long.Times[19]+1+i/2, random.Uint64(), "")
	}
	long.Normalize()
	return parttest.Write(t, all, 1<<20)
}

func TestAnUnheldBlockHasTheSameRows(t *testing.T) {
	for _, series := range []int{1, 5, 6000} { // the short ones of the last are more than is read at first
		file, cache := &largestRead{Reader: bytes.NewReader(withALongSeries(t, series))}, part.NewCache(16<<20)
		r, err := part.Open("p", file, file.Size(), cache)
		require.NoError(t, err)
		b := r.Footer().Blocks[0]
		_, err = r.Unheld(b, nil)
		require.NoError(t, err)
		require.LessOrEqual(t, file.bytes, part.OpeningBytes)
		require.Less(t, cache.Bytes(), int64(8<<10+200*series))

		whole, err := r.Block(b)
		require.NoError(t, err)
		require.Equal(t, series, whole.Len())
		rapid.Check(t, func(t *rapid.T) {
			unheld, err := r.Unheld(b, nil)
			require.NoError(t, err)
			i := max(0, series-1-rapid.IntRange(0, 1).Draw(t, "series"))
			minT := rapid.Int64Range(b.MinTime-1, b.MaxTime+1).Draw(t, "from")
			maxT := minT + rapid.Int64Range(0, 50_000).Draw(t, "span")
			var want, got rows.Samples
			require.NoError(t, whole.Samples(i, minT, maxT, &want))
			require.NoError(t, unheld.Samples(i, minT, maxT, &got))
			require.Equal(t, want, got)
		})
	}
}

func TestDamageToAnUnheldBlockIsFoundWheneverItComes(t *testing.T) {
	raw := withALongSeries(t, 3)
	r := parttest.Open(t, raw)
	b := r.Footer().Blocks[0]
	opened, err := r.Unheld(b, nil)
	require.NoError(t, err)
	raw[b.Size-1000] ^= 1
	var damage *part.CorruptError
	require.ErrorAs(t, opened.Samples(2, math.MinInt64, math.MaxInt64, new(rows.Samples)), &damage)
	_, err = r.Unheld(b, nil)
	require.ErrorAs(t, err, &damage)
}
