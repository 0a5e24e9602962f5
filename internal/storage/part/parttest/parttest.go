// Package parttest builds parts in memory for tests and benchmarks.
package parttest

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Day is the day of every part made here.
const Day extent.Day = 20_000

// Series is a series with its samples.
type Series struct {
	rows.Series
	rows.Samples
}

// Sort puts series in a part's order.
func Sort(all []Series) {
	slices.SortFunc(all, func(a, b Series) int { return rows.Compare(&a.Series, &b.Series) })
}

// Workload returns steps from to to-1 of the reference workload's first n series, sorted.
func Workload(n, from, to int) []Series {
	w := loadgen.New(loadgen.Config{Start: time.UnixMilli(Day.Start()), Series: n})
	all := make([]Series, n)
	for i := range all {
		all[i].Series = *rows.NewSeries(w.Tenant(i), rows.EncodeLabels(w.Labels(i, 0)))
		all[i].Times, all[i].Values = make([]int64, 0, to-from), make([]uint64, 0, to-from)
		for step := from; step < to; step++ {
			all[i].Append(w.Time(i, step), math.Float64bits(w.Value(i, step)), "")
		}
	}
	Sort(all)
	return all
}

// Footer returns what Writer.Finish needs for a flush of one write over keys.
func Footer(id lineage.PartID, keys extent.Range) part.Footer {
	e := extent.OfWrite(keys, extent.WriteID{Stream: 1, Seq: uint32(id)})
	return part.Footer{
		Info:  part.Info{ID: id, Day: Day, Keys: keys, Extent: e},
		Claim: lineage.Claim{Kind: lineage.Flush, Roots: e, Outputs: []lineage.Output{{Part: id, Keys: extent.Ranges{keys}}}},
	}
}

// Write returns the bytes of a part that holds the sorted series.
func Write(t require.TestingT, all []Series, blockBytes int64) []byte {
	var file bytes.Buffer
	w := part.NewWriter(&file, blockBytes)
	for i := range all {
		if err := w.Add(&all[i].Series, &all[i].Samples); err != nil {
			require.NoError(t, err)
		}
	}
	_, err := w.Finish(Footer(1, extent.All))
	require.NoError(t, err)
	return file.Bytes()
}

// Open opens the part in file, with no cache.
func Open(t require.TestingT, file []byte) *part.Reader {
	r, err := part.Open("test.part", bytes.NewReader(file), int64(len(file)), nil)
	require.NoError(t, err)
	return r
}

// Read returns every row of a part.
func Read(t require.TestingT, r *part.Reader) []Series {
	var all []Series
	for contents, err := range r.Scan(r.Footer().Blocks) {
		require.NoError(t, err)
		series, err := contents.AllSeries()
		require.NoError(t, err)
		for i := range series {
			s := Series{Series: series[i]}
			require.NoError(t, contents.Samples(i, math.MinInt64, math.MaxInt64, &s.Samples))
			all = append(all, s)
		}
	}
	return all
}

// ReportPerRow adds the time per row to a benchmark's results.
func ReportPerRow(b *testing.B, rowsPerOp int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(rowsPerOp), "ns/row")
}
