package rows_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// scrapeOf has two rows of each of some series, which have one label of some width.
func scrapeOf(table *rows.SeriesTable, count int, value func(i int) string) *rows.Packed {
	var batch rows.Batch
	for row := range 2 * count {
		i := row % count
		batch.Add(table.Intern("t", rows.EncodeLabels(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i), "l", value(i)))), int64(row), 0, "")
	}
	return batch.Pack()
}

func TestABatchCountsEachWideSeriesOnce(t *testing.T) {
	const count = 200
	for _, width := range []int{600, 900, 1800, 9000} {
		table := rows.NewSeriesTable(0)
		sent := scrapeOf(table, count, func(i int) string { return strings.Repeat(fmt.Sprintf("%03d", i), width/3) })
		encoded, _ := new(rows.Encoder).Append(nil, sent)
		received, err := rows.NewDecoder(rows.NewSeriesTable(0)).Decode(encoded)
		require.NoError(t, err)
		for _, p := range []*rows.Packed{sent, received} {
			require.InEpsilon(t, count*width, p.Bytes(), 0.15, width)
		}
	}
	shared := scrapeOf(rows.NewSeriesTable(0), count, func(int) string { return strings.Repeat("x", 900) })
	require.Less(t, shared.WideBytes(), int64(count*900/20), "a page has a shared label once")
}

func TestATableOverflowsUntilItHasAgedWithoutEvicting(t *testing.T) {
	table := rows.NewSeriesTable(100 << 10)
	wide := func(i int) string { return strings.Repeat(fmt.Sprintf("%03d", i), 300) }
	scrapeOf(table, 50, wide)
	require.False(t, table.Overflows())
	scrapeOf(table, 200, wide)
	table.Age()
	require.True(t, table.Overflows())
	table.Age()
	require.False(t, table.Overflows())
}
