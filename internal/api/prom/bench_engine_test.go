package prom

import (
	"fmt"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// BenchmarkEngine graphs an hour of 969 series, in ways that the node which is asked evaluates itself.
func BenchmarkEngine(b *testing.B) {
	const steps = 264
	w := loadgen.New(loadgen.Config{Start: time.Unix(3600, 0)})
	api := loadedAPI(b, w, func(i int) bool { return loadgen.Metric(i) == loadgen.WideMetric }, steps, 80)
	job, end := fmt.Sprintf(`%s{job=%q}`, loadgen.WideMetric, loadgen.Job(0)), 3600+steps*15
	for _, q := range [][2]string{
		{"on replicas", "sum by(pod)(rate(" + job + "[5m]))"},
		{"regexp", "count(" + loadgen.WideMetric + `{pod=~".*out-[12]-.*"})`},
		{"scalars", "vector(time())*2-1"},
		{"operators", "sum(abs(" + job + ")*2)"},
		{"label_replace", "sum by(a)(label_replace(" + job + `,"a","$1","pod","(.*)-.*"))`},
		{"label_replace of 51000", "sum by(a)(label_replace(" + loadgen.WideMetric + `,"a","$1","pod","(.*)-[a-z0-9]{5,10}-.*"))`},
	} {
		benchmarkRequest(b, api, q[0], fmt.Sprintf("query_range?query=%s&start=%d&end=%d&step=15", q[1], end-3600, end))
	}
}
