package prom

import (
	"fmt"
	"math"
	"runtime"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// BenchmarkPast reads 128 counters, scraped every 15 s for 89 days, through a node that holds nothing.
// It does so with all days on a member, and then with all but the last on a keeper.
func BenchmarkPast(b *testing.B) {
	const counters, days, interval, hour, day = 128, 89, 15, 3600, 86400
	cluster := querytest.New(b, sched.Real, querytest.Options{Workers: runtime.GOMAXPROCS(0), Dir: b.TempDir()})
	b.Cleanup(cluster.Close)
	member, keeper := cluster.Nodes[0], cluster.Nodes[3]
	for d := range int64(days) {
		batch := &rows.Batch{}
		for i := range counters {
			set := labels.FromStrings("__name__", "cpu_total", "cpu", strconv.Itoa(i/8), "mode", strconv.Itoa(i%8))
			series := rows.NewSeries("t", rows.EncodeLabels(set))
			for at := d * day; at < (d+1)*day; at += interval {
				batch.Add(series, at*1000+int64(i), math.Float64bits(float64(at*int64(i+1)+at*at%13)), "")
			}
		}
		writes := cluster.Write(batch, member)
		if d < days-1 {
			keeper.Commit(writes)
		}
		member.Flush()
		keeper.Flush()
	}
	cluster.Nodes[1].Inherit(member)
	cluster.Nodes[2].Inherit(member)

	api := newAPI(engine.Config{Reader: cluster.Nodes[4].Reader})
	run := func(layout string) {
		for _, q := range []struct {
			name       string
			span, step int
		}{
			{"89 days by 2 h", days * day, 2 * hour},
			{"7 days by 10 min", 7 * day, 600},
			{"7 days by 5 min", 7 * day, 300},
			{"2 days by 1 min", 2 * day, 60},
		} {
			benchmarkRequest(b, api, q.name+" on a "+layout,
				fmt.Sprintf("query_range?query=sum by(mode)(rate(cpu_total[5m]))&start=%d&end=%d&step=%d", days*day-q.span, days*day, q.step))
		}
		benchmarkRequest(b, api, "one window of 2 days on a "+layout, fmt.Sprintf("query?query=sum(rate(cpu_total[2d]))&time=%d", days*day))
	}
	run("member")
	cluster.Shelve(cluster.Nodes, days-1, querytest.Shelf(extent.All, keeper))
	member.Drop(extent.All, days-1)
	run("keeper")
}
