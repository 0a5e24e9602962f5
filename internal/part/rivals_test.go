package part

import (
	"math"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/corvane-telemetry/stemma/internal/load"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// BenchmarkRivals compares encodings of samples alone: 30,000 series of 264 rows.
func BenchmarkRivals(b *testing.B) {
	const series, steps = 30_000, 264
	w := load.New(load.Config{Start: time.UnixMilli(1_728_000_000_000), Series: series})
	all := make([]rows.Samples, series)
	for i := range all {
		for step := range steps {
			all[i].Append(w.Time(i, step), math.Float64bits(w.Value(i, step)), "")
		}
	}
	report := func(b *testing.B, encoded [][]byte) {
		size := 0
		for _, e := range encoded {
			size += len(e)
		}
		b.ReportMetric(float64(size)/(series*steps), "B/row")
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(series*steps), "ns/row")
	}
	encoded, expected := make([][]byte, series), clock{all[0].Times[0], 15_000}
	var out rows.Samples

	b.Run("xor/encode", func(b *testing.B) {
		for b.Loop() {
			for i, s := range all {
				chunk := chunkenc.NewXORChunk()
				app, _ := chunk.Appender()
				for j, t := range s.Times {
					app.Append(0, t, math.Float64frombits(s.Values[j]))
				}
				encoded[i] = chunk.Bytes()
			}
		}
		report(b, encoded)
	})
	b.Run("xor/decode", func(b *testing.B) {
		var it chunkenc.Iterator
		for b.Loop() {
			for _, e := range encoded {
				chunk, _ := chunkenc.FromData(chunkenc.EncXOR, e)
				out.Reset()
				for it = chunk.Iterator(it); it.Next() != chunkenc.ValNone; {
					t, v := it.At()
					out.Times, out.Values = append(out.Times, t), append(out.Values, math.Float64bits(v))
				}
			}
		}
		report(b, encoded)
	})
	b.Run("packed/encode", func(b *testing.B) {
		var e pageEncoder
		for b.Loop() {
			for i := range all {
				encoded[i] = e.appendSeries(encoded[i][:0], &all[i], expected)
			}
		}
		report(b, encoded)
	})
	b.Run("packed/decode", func(b *testing.B) {
		for b.Loop() {
			for _, e := range encoded {
				out.Reset()
				decodeSeries(e, expected, math.MinInt64, math.MaxInt64, &out)
			}
		}
		report(b, encoded)
	})

	// zstd over each block's worth of packed pages. Its times come on top of packing's.
	blocks := [][]byte{nil}
	for _, e := range encoded {
		if len(blocks[len(blocks)-1]) >= DefaultBlockBytes {
			blocks = append(blocks, nil)
		}
		blocks[len(blocks)-1] = append(blocks[len(blocks)-1], e...)
	}
	squeezed := make([][]byte, len(blocks))
	enc, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	dec, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	b.Run("zstd/encode", func(b *testing.B) {
		for b.Loop() {
			for i, block := range blocks {
				squeezed[i] = enc.EncodeAll(block, squeezed[i][:0])
			}
		}
		report(b, squeezed)
	})
	b.Run("zstd/decode", func(b *testing.B) {
		var buf []byte
		for b.Loop() {
			for _, block := range squeezed {
				buf, _ = dec.DecodeAll(block, buf[:0])
			}
		}
		report(b, squeezed)
	})
}
