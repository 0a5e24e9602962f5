package part_test

import (
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkShape measures parts of the reference workload by rows per series.
func BenchmarkShape(b *testing.B) {
	for _, steps := range []int{25, 264, 1000} {
		b.Run(fmt.Sprintf("rows=%d", steps), func(b *testing.B) {
			benchmarkPart(b, parttest.Workload(loadgen.DefaultSeries, 0, steps), part.DefaultBlockBytes)
		})
	}
}

// BenchmarkBlockSize measures one part of the reference workload by block size.
func BenchmarkBlockSize(b *testing.B) {
	all := parttest.Workload(loadgen.DefaultSeries, 0, 264)
	for _, kib := range []int64{8, 16, 32, 64, 128, 256, 1024} {
		b.Run(fmt.Sprintf("KiB=%d", kib), func(b *testing.B) { benchmarkPart(b, all, kib<<10) })
	}
}

func benchmarkPart(b *testing.B, all []parttest.Series, blockBytes int64) {
	file := parttest.Write(b, all, blockBytes)
	r, total := parttest.Open(b, file), len(all)*all[0].Len()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, add(part.NewWriter(io.Discard, blockBytes), all))
		}
		parttest.ReportPerRow(b, total)
		b.ReportMetric(float64(len(file))/float64(total), "B/row")
	})
	b.Run("decode", func(b *testing.B) {
		var samples rows.Samples
		for b.Loop() {
			for contents, err := range r.Scan(r.Footer().Blocks) {
				for i := 0; err == nil && i < contents.Len(); i++ {
					err = contents.Samples(i, math.MinInt64, math.MaxInt64, &samples)
				}
				require.NoError(b, err)
			}
		}
		parttest.ReportPerRow(b, total)
	})
	b.Run("labels", func(b *testing.B) {
		for b.Loop() {
			for contents, err := range r.Scan(r.Footer().Blocks) {
				require.NoError(b, err)
				_, err = contents.AllSeries()
				require.NoError(b, err)
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(all)), "ns/series")
	})
	b.Run("one series uncached", func(b *testing.B) {
		var samples rows.Samples
		for n := 0; b.Loop(); n += 7919 {
			s := &all[n%len(all)].Series
			contents, err := r.Block(r.Footer().BlocksIn(extent.Range{First: s.Key, Last: s.Key})[0])
			require.NoError(b, err)
			i, _, err := contents.Find(s)
			require.NoError(b, err)
			require.NoError(b, contents.Samples(i, math.MinInt64, math.MaxInt64, &samples))
		}
	})
}

// BenchmarkParallel writes a flush of 8 million rows.
func BenchmarkParallel(b *testing.B) {
	all := parttest.Workload(loadgen.DefaultSeries, 0, 27)
	for _, width := range []int{1, 8} {
		b.Run(fmt.Sprintf("width=%d", width), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, addParallel(part.NewWriter(io.Discard, 0), sched.Real, width, all))
			}
		})
	}
}
