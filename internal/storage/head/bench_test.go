package head_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

// BenchmarkRefillUnderQueries is a head's first scrape interval after a flush:
// 300,000 series arrive, and after every 300 a query asks for a narrow range.
func BenchmarkRefillUnderQueries(b *testing.B) {
	all := make([]*rows.Series, 300_000)
	for i := range all {
		all[i] = rows.NewSeries("a", rowstest.Labels("m"+strconv.Itoa(i%100), "i", strconv.Itoa(i)))
	}
	for b.Loop() {
		h := head.New()
		for series := range slices.Chunk(all, 300) {
			batch := rows.NewBatch(len(series))
			for _, s := range series {
				batch.Add(s, 1, 1, "")
			}
			h.Add(batch.Pack())
			h.HandlesIn(extent.Range{First: series[0].Key, Last: series[0].Key.Next()})
		}
	}
}
