package rowids_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/part/rowids"
)

// BenchmarkOutage supplies an outage from four hours of rows. Each step is 150
// requests, each to one of three coordinators at random.
func BenchmarkOutage(b *testing.B) {
	const series, steps, requests, from = 20_000, 960, 150, 200
	random := rand.New(rand.NewPCG(1, 1))
	var next [3]uint32
	var ids [steps][requests]extent.WriteID
	for step := range ids {
		for i := range requests {
			stream := random.IntN(len(next))
			next[stream]++
			ids[step][i] = extent.WriteID{Stream: extent.StreamID(stream), Seq: next[stream]}
		}
	}
	all := parttest.Workload(series, 0, steps)
	merged := parttest.Write(b, all, 0)
	for i := range all {
		clear(all[i].Values)
	}
	namesAndTimes := parttest.Write(b, all, 0)
	for i := range all {
		for step := range steps {
			all[i].Values[step] = rowids.Value(ids[step][i%requests])
		}
	}
	idPart := parttest.Write(b, all, 0)
	b.Logf("bytes a row: %.3f, and %.3f more for ids", float64(len(merged))/series/steps, float64(len(idPart)-len(namesAndTimes))/series/steps)

	for _, missed := range []int{40, 240, 720} {
		missing := parttest.Workload(series, from, from+missed)
		var want extent.IDs
		for _, step := range ids[from : from+missed] {
			for _, id := range step {
				want = want.Add(id)
			}
		}
		minT, maxT := int64(math.MaxInt64), int64(math.MinInt64)
		for _, s := range missing {
			minT, maxT = min(minT, s.Times[0]), max(maxT, s.Times[missed-1])
		}
		run := func(name string, supply func(*part.Writer)) {
			b.Run(fmt.Sprintf("steps=%d/%s", missed, name), func(b *testing.B) {
				var footer part.Footer
				for b.Loop() {
					w := part.NewWriter(io.Discard, 0)
					supply(w)
					var err error
					footer, err = w.Finish(parttest.Footer(1, extent.All))
					require.NoError(b, err)
				}
				parttest.ReportPerRow(b, series*missed)
				b.ReportMetric(float64(footer.Size)/1e6, "MB")
			})
		}
		copyOf := func(file []byte) func(*part.Writer) {
			r := parttest.Open(b, file)
			raw := make([]byte, part.Bytes(r.Footer().Blocks))
			return func(w *part.Writer) {
				require.NoError(b, r.ReadRaw(r.Footer().Blocks, raw))
				require.NoError(b, w.AddBlocks(r.Footer().Blocks, raw))
			}
		}
		extract := func(w *part.Writer) {
			require.NoError(b, rowids.Extract(parttest.Open(b, merged), parttest.Open(b, idPart), want, minT, maxT, w))
		}
		var got bytes.Buffer
		w := part.NewWriter(&got, 0)
		extract(w)
		_, err := w.Finish(parttest.Footer(1, extent.All))
		require.NoError(b, err)
		apart := parttest.Write(b, missing, 0)
		require.True(b, bytes.Equal(apart, got.Bytes()), "exactly the missed rows")

		run("barrier", copyOf(apart))
		run("ids", extract)
		run("neither", copyOf(merged))
	}
}
