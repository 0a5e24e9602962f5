package blocks

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"
)

// repeating is an index that lists each series' first chunk twice, as old releases of Prometheus did. Today's cannot write one.
type repeating struct{ tsdb.IndexReader }

func (r repeating) Series(ref storage.SeriesRef, set *labels.ScratchBuilder, list *[]chunks.Meta) error {
	err := r.IndexReader.Series(ref, set, list)
	*list = slices.Insert(*list, 2, (*list)[0])
	return err
}

func TestARepeatedChunkIsSoundAndCountsOnce(t *testing.T) {
	one := storage.NewListSeries(labels.FromStrings("__name__", "m"), chunks.GenerateSamples(0, 900))
	dir, err := tsdb.CreateBlock([]storage.Series{one}, t.TempDir(), 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	r, b := &run{Import: Import{Source: localTree(dir)}}, new(block)
	require.NoError(t, r.describe(t.Context(), b))
	require.NoError(t, b.read(t.Context(), r.Source, func(from *reader) error {
		from.index = repeating{from.index}
		require.NoError(t, from.check(t.Context()))
		want, err := from.survey(t.Context(), b.times())
		require.EqualValues(t, 900, want.total().rows)
		require.NoError(t, err)
		err = from.eachSeries(t.Context(), func(s series) error { return requireOneBitForEachRow(t, from, s) })
		return err
	}))
}

// requireOneBitForEachRow has the cluster hold every other row of a series whose values are its times.
func requireOneBitForEachRow(t *testing.T, from *reader, s series) error {
	var even []rowID
	var odd, left []int64
	for at := int64(0); at < 900; at += 2 {
		even, odd = append(even, identify(at, math.Float64bits(float64(at)), nil)), append(odd, at+1)
	}
	held, err := from.among(s, from.times(), even, func(int) error { return nil })
	require.NoError(t, err)
	require.Equal(t, 900, held.but.BitLen())
	err = from.eachRow(s, from.times(), []stretch{held, held}, func(_ chunkenc.ValueType, it chunkenc.Iterator) error {
		left = append(left, it.AtT())
		return nil
	})
	require.Equal(t, odd, left)
	return err
}
