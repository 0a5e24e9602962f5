package head_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

// BenchmarkAMillionSeries takes series through a table, two peers' dictionaries and a head.
// They first arrive target by target or in no order, and later scrapes repeat that order or have another.
func BenchmarkAMillionSeries(b *testing.B) {
	const count = 1 << 20
	workload, labels := loadgen.New(loadgen.Config{Series: count}), make([][]byte, count)
	for i := range labels {
		labels[i] = []byte(rows.EncodeLabels(workload.Labels(i, 0)))
	}
	var shuffled [][]byte
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		shuffled = append(shuffled, slices.Clone(labels[i]))
	}
	b.Run("by target", func(b *testing.B) { scrapeMany(b, labels, labels) })
	b.Run("then shuffled", func(b *testing.B) { scrapeMany(b, labels, shuffled) })
	b.Run("always shuffled", func(b *testing.B) { scrapeMany(b, shuffled, shuffled) })
}

func scrapeMany(b *testing.B, first, later [][]byte) {
	const steps = 20
	count := float64(len(first))
	live := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / count
	}
	for b.Loop() {
		took := map[string]time.Duration{}
		timed := func(name string, times time.Duration, f func()) {
			began := time.Now()
			f()
			took[name] += time.Since(began) / times
		}
		empty, table, h := live(), rows.NewSeriesTable(0), head.New()
		peers := []*rows.Decoder{rows.NewDecoder(table), rows.NewDecoder(table)}
		batch := &rows.Batch{Samples: rows.Samples{Times: make([]int64, rows.ChunkSeries), Values: make([]uint64, rows.ChunkSeries)}}
		for chunk := range slices.Chunk(first, rows.ChunkSeries) {
			batch.Series = make([]*rows.Handle, len(chunk))
			timed("ns/new", 1, func() { table.InternAll("tenant", chunk, batch.Series) })
			for _, peer := range peers {
				timed("ns/defined", 2, func() {
					encoded, _ := rows.NewEncoder().Append(nil, batch.Pack())
					require.NoError(b, peer.Learn(encoded))
				})
			}
		}
		b.ReportMetric(live()-empty, "B/series")
		for step := range steps {
			for i := range batch.Times {
				batch.Times[i], batch.Values[i] = 1.8e12+15_000*int64(step), math.Float64bits(float64(step*i*i))
			}
			for chunk := range slices.Chunk(later, rows.ChunkSeries) {
				clear(batch.Series)
				timed("ns/lookup", steps, func() { table.LookupAll("tenant", chunk, batch.Series) })
				h.Add(batch.Pack())
				timed("ns/appended", steps, h.Index)
			}
		}
		timed("ns/flushed", 1, func() {
			for _, samples := range h.Sorted(extent.All) {
				if samples.Len() != steps {
					b.Fatal(samples.Len())
				}
			}
		})
		timed("ns/collected", 1, func() { b.ReportMetric(live()-empty, "B/with-head") })
		for name, d := range took {
			b.ReportMetric(float64(d)/count, name)
		}
		runtime.KeepAlive([]any{table, peers, h})
	}
}
