package part_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// partOfBlocks returns a part with one series in each of count blocks.
func partOfBlocks(t *testing.T, count int) (name string, file []byte, footer part.Footer) {
	all := make([]*rows.Series, count)
	for i := range all {
		all[i] = rows.NewSeries("tenant", string(rows.AppendLabel(nil, "i", fmt.Sprint(i))))
	}
	slices.SortFunc(all, rows.Compare)
	var out bytes.Buffer
	w := part.NewWriter(&out, 1)
	for i, s := range all {
		require.NoError(t, w.Add(s, &rows.Samples{Times: []int64{int64(i)}, Values: []uint64{1}}))
	}
	footer, err := w.Finish(part.Footer{Info: part.Info{ID: 7, Keys: extent.All}})
	require.NoError(t, err)
	return part.Name(0, 7), out.Bytes(), footer
}

func TestAnOutlineHasTheFootersBlocks(t *testing.T) {
	for _, count := range []int{1, 64, 65, 1000, 5000} {
		for _, cacheBytes := range []int64{1, 1 << 20} {
			name, file, footer := partOfBlocks(t, count)
			cache := part.NewCache(cacheBytes)
			o, err := cache.Outline(name, bytes.NewReader(file), footer.Size)
			require.NoError(t, err)
			middle := extent.Range{First: footer.Blocks[count/3].Keys.Last, Last: footer.Blocks[count/2].Keys.Last}
			for _, keys := range []extent.Range{extent.All, middle} {
				var got []part.Block
				for blocks, err := range o.BlocksIn(keys) {
					require.NoError(t, err)
					got = append(got, blocks...)
				}
				require.Equal(t, footer.BlocksIn(keys), got)
			}
			require.LessOrEqual(t, cache.Bytes(), 2*cacheBytes)
		}
	}
}

func TestAnOutlineIsSmallAndChecksWhatItReadsAgain(t *testing.T) {
	const count = 5000
	name, file, footer := partOfBlocks(t, count)
	cache := part.NewCache(1 << 20)
	o, err := cache.Outline(name, bytes.NewReader(file), footer.Size)
	require.NoError(t, err)
	require.Less(t, cache.Bytes(), int64(2*count))

	file[len(file)-100] ^= 1
	sections := o.SectionsIn(extent.All)
	_, err = o.Blocks(sections[len(sections)-2], extent.All)
	require.NoError(t, err)
	_, err = o.Blocks(sections[len(sections)-1], extent.All)
	require.ErrorAs(t, err, new(*part.CorruptError))
}
