package rows_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func nth(tenant string, n int) *rows.Series {
	return rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings(rows.MetricName, "m", "n", fmt.Sprint(n))))
}

func TestJoinedBatchesKeepEveryRow(t *testing.T) {
	var parts []*rows.Packed
	all := rows.NewBatch(0)
	for part, extra := range []string{"", rows.EncodeExtra(rows.Extra{Start: 7}), ""} {
		b := rows.NewBatch(0)
		for i := range 3 {
			b.Add(nth("a", i), int64(1000-100*part+i), uint64(part<<60+i), extra)
		}
		all.AddAll(b)
		parts = append(parts, b.Pack())
	}
	require.Equal(t, all.Pack(), rows.Join(parts))
}

func TestAdoptedSeriesAreTheTablesOwn(t *testing.T) {
	table := rows.NewSeriesTable(0)
	var want []*rows.Series
	var series []*rows.Handle
	for i := range 3 * rows.ChunkSeries {
		s := nth([]string{"a", "b"}[i/200], i%150)
		if want = append(want, s); i%5 == 0 {
			series = append(series, table.Intern(s.Tenant, s.Labels))
		} else {
			series = append(series, s.Handle())
		}
	}
	table.Adopt(series)
	for i, s := range want {
		require.Same(t, table.Lookup(s.Tenant, []byte(s.Labels)), series[i])
	}
}
