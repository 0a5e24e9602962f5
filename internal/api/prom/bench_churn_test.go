package prom

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkAlerts asks for five minutes of the widest metric of a dense node, and of a node with a day of churn.
func BenchmarkAlerts(b *testing.B) {
	for _, cached := range []bool{false, true} {
		cacheBytes := map[bool]int64{false: 1 << 20, true: store.DefaultCacheBytes}[cached]
		b.Run(fmt.Sprint("dense,cached=", cached), func(b *testing.B) {
			benchmarkAlerts(b, loadgen.Config{Series: 1_300_000, Lifetime: 720}, 90, 40, cacheBytes)
		})
		b.Run(fmt.Sprint("churn,cached=", cached), func(b *testing.B) {
			benchmarkAlerts(b, loadgen.Config{Series: 300_000, Lifetime: 10}, 170, 80, cacheBytes)
		})
	}
}

func benchmarkAlerts(b *testing.B, cfg loadgen.Config, steps, flushSteps int, cacheBytes int64) {
	cfg.Start = time.Unix(3600, 0)
	w := loadgen.New(cfg)
	cluster := querytest.New(b, sched.Real, querytest.Options{Workers: runtime.GOMAXPROCS(0), Dir: b.TempDir(), IndexBytes: 96 << 20, CacheBytes: cacheBytes})
	b.Cleanup(cluster.Close)
	node, series, pods := cluster.Nodes[0], make([]*rows.Handle, cfg.Series), map[string]bool{}
	for step := range steps {
		batch := &rows.Batch{}
		for first := 0; first+loadgen.PodSeries <= cfg.Series; first += loadgen.PodSeries {
			pod := w.Labels(first, step).Get("pod")
			for i := first; loadgen.Metric(i) == loadgen.WideMetric; i++ {
				if !pods[pod] {
					series[i] = node.Table.Intern("t", rows.EncodeLabels(w.Labels(i, step)))
				}
				batch.Add(series[i], w.Time(i, step), math.Float64bits(w.Value(i, step)), "")
			}
			pods[pod] = true
		}
		cluster.Write(batch, node)
		if node.Follow(); (step+1)%flushSteps == 0 {
			node.Flush()
		}
	}
	cluster.Nodes[1].Inherit(node)
	api := newAPI(engine.Config{Reader: node.Reader})
	for _, q := range [][2]string{
		{"one", fmt.Sprintf(`%s{instance=%q,handler="/metrics",code="200"}[5m]`, loadgen.WideMetric, loadgen.Instance(7))},
		{"pod", fmt.Sprintf(`%s{instance=%q}[5m]`, loadgen.WideMetric, loadgen.Instance(7))},
		{"job", fmt.Sprintf(`sum(count_over_time(%s{job=%q}[5m]))`, loadgen.WideMetric, loadgen.Job(7))},
	} {
		benchmarkRequest(b, api, q[0], fmt.Sprintf("query?query=%s&time=%d", q[1], 3600+15*steps))
		benchmarkRequest(b, api, q[0]+" earlier", fmt.Sprintf("query?query=%s&time=%d", q[1], 3600+15*(flushSteps+10)))
	}
}
