package prom

import (
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkPairs reads an hour at 15 s steps through a node that holds no rows. The larger metric does not fit a page.
func BenchmarkPairs(b *testing.B) {
	cluster := querytest.New(b, sched.Real, querytest.Options{Workers: runtime.GOMAXPROCS(0), Dir: b.TempDir()})
	b.Cleanup(cluster.Close)
	node, sizes := cluster.Nodes[0], []int{1000, 20_000}
	for _, size := range sizes {
		batch := &rows.Batch{}
		for i := range 2 * size {
			series := rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings(
				"__name__", fmt.Sprintf("x%d_total", size), "pod", fmt.Sprint(i/2), pairs.DefaultLabel, fmt.Sprint(i%2))))
			for step := range 260 {
				batch.Add(series, int64(step*15_000+i*7919%15_000), math.Float64bits(float64(step*i)), "")
			}
			if i%400 == 399 {
				cluster.Write(batch, node)
				batch = &rows.Batch{}
			}
		}
	}
	node.Flush()
	cluster.Nodes[1].Inherit(node)
	api := newAPI(engine.Config{Reader: cluster.Nodes[3].Reader})
	for _, size := range sizes {
		const request = "query_range?start=300&end=3900&step=15&query="
		benchmarkRequest(b, api, fmt.Sprint(size, " apart"), fmt.Sprintf(request+"sum(rate(x%d_total[5m]))&dedup=false", size))
		benchmarkRequest(b, api, fmt.Sprint(size, " joined"), fmt.Sprintf(request+"sum(rate(x%d_total[5m]))", size))
		benchmarkRequest(b, api, fmt.Sprint(size, " on the engine"), fmt.Sprintf(request+"sum(rate({__name__=~\"x%d_total\"}[5m]))", size))
	}
}
