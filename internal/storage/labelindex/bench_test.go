package labelindex

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkWarmUp restarts a store with a million series in its heads, and times the replay and then their index.
// With files, an earlier flush has listed them all. A backlog adds forty rows of each series, ten at a time.
func BenchmarkWarmUp(b *testing.B) {
	for _, name := range []string{"new", "files", "backlog"} {
		b.Run(name, func(b *testing.B) {
			const series, steps = 1 << 20, 8
			n := newFixture(b)
			n.scrape(series, 1)
			if name != "new" {
				require.NoError(b, n.store.Flush(b.Context(), extent.All))
			}
			if n.scrape(series, steps); name == "backlog" {
				n.send(series, 40, 10)
			}
			var replay, index time.Duration
			for b.Loop() {
				n.stop()
				runtime.GC()
				began := time.Now()
				for n.start(); !n.store.Replayed(extent.All, extent.MinDay, extent.MaxDay); {
					sched.Sleep(context.Background(), sched.Real, time.Millisecond)
				}
				replayed := time.Now()
				n.Follow(b.Context())
				replay, index = replay+replayed.Sub(began), index+time.Since(replayed)
				require.EqualValues(b, series, n.Followed())
			}
			b.ReportMetric(float64(replay)/series/float64(b.N), "replay-ns/series")
			b.ReportMetric(float64(index)/series/float64(b.N), "index-ns/series")
		})
	}
}
