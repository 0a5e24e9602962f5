package prom

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// loadedAPI serves a workload from a member that holds it all. It flushes after
// every flushSteps, so the rows after the last of those stay in the log.
func loadedAPI(b *testing.B, w *loadgen.Workload, keep func(series int) bool, steps, flushSteps int) *API {
	api, _ := loadedCluster(b, w, keep, steps, flushSteps)
	return api
}

func loadedCluster(b *testing.B, w *loadgen.Workload, keep func(series int) bool, steps, flushSteps int) (*API, *querytest.Cluster) {
	cluster := querytest.New(b, sched.Real, querytest.Options{Workers: runtime.GOMAXPROCS(0), Dir: b.TempDir(), IndexBytes: 96 << 20})
	b.Cleanup(cluster.Close)
	node, kept := cluster.Nodes[0], map[int]*rows.Series{}
	for i := range w.Config().Series {
		if keep(i) {
			kept[i] = rows.NewSeries("t", rows.EncodeLabels(w.Labels(i, 0)))
		}
	}
	for step := range steps {
		batch := &rows.Batch{}
		for i, series := range kept {
			if batch.Add(series, w.Time(i, step), math.Float64bits(w.Value(i, step)), ""); batch.Len() == 100_000 {
				cluster.Write(batch, node)
				batch = &rows.Batch{}
			}
		}
		if cluster.Write(batch, node); (step+1)%flushSteps == 0 {
			node.Flush()
		}
	}
	node.Follow()
	cluster.Nodes[1].Inherit(node)
	return newAPI(engine.Config{Reader: node.Reader}), cluster
}

// discard is a ResponseWriter that keeps only the status.
type discard struct{ *httptest.ResponseRecorder }

func (discard) Write(p []byte) (int, error) { return len(p), nil }

// warmUp lets the caches fill.
const warmUp = time.Second

func benchmarkRequest(b *testing.B, api *API, name, request string) {
	path, form := splitRequest(request)
	serve := func(b *testing.B) {
		w := discard{httptest.NewRecorder()}
		api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(b.Context(), "t"), http.MethodGet, "/api/v1/"+path+"?"+form.Encode(), nil))
		require.Equal(b, http.StatusOK, w.Code)
	}
	b.Run(name, func(b *testing.B) {
		for began := time.Now(); time.Since(began) < warmUp; {
			serve(b)
		}
		b.ReportAllocs()
		before := cpuTime(b)
		for b.Loop() {
			serve(b)
		}
		b.ReportMetric((cpuTime(b)-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
	})
}

// cpuTime returns what all the nodes have used, since they share the process.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHour reads an hour at 15 s steps from three parts and the log.
func BenchmarkHour(b *testing.B) {
	const steps = 264
	w := loadgen.New(loadgen.Config{Start: time.Unix(3600, 0)})
	api := loadedAPI(b, w, func(i int) bool { return loadgen.Metric(i) == loadgen.WideMetric }, steps, 80)
	first, end := w.Labels(0, 0), 3600+steps*15
	for _, q := range [][2]string{
		{"one", fmt.Sprintf(`%s{pod=%q,handler=%q,code=%q}`, loadgen.WideMetric, first.Get("pod"), first.Get("handler"), first.Get("code"))},
		{"969", fmt.Sprintf(`sum by(pod)(rate(%s{job=%q}[5m]))`, loadgen.WideMetric, loadgen.Job(0))},
		{"51000", fmt.Sprintf(`sum by(pod)(rate(%s[5m]))`, loadgen.WideMetric)},
		{"51000 in one group", fmt.Sprintf(`sum(rate(%s[5m]))`, loadgen.WideMetric)},
		{"51000 avg_over_time", fmt.Sprintf(`sum by(pod)(avg_over_time(%s[5m]))`, loadgen.WideMetric)},
	} {
		benchmarkRequest(b, api, q[0], fmt.Sprintf("query_range?query=%s&start=%d&end=%d&step=15", q[1], end-3600, end))
	}
}

// BenchmarkMillion looks up labels and series among a million.
func BenchmarkMillion(b *testing.B) {
	w := loadgen.New(loadgen.Config{Start: time.Unix(3600, 0), Series: 1_000_000})
	api := loadedAPI(b, w, func(int) bool { return true }, 2, 1)
	for _, q := range [][2]string{
		{"names", "labels"},
		{"metrics", "label/__name__/values"},
		{"pods", "label/pod/values"},
		{"pods of a job", fmt.Sprintf("label/pod/values?match[]={job=%q}", loadgen.Job(0))},
		{"series of a pod", fmt.Sprintf("series?match[]={pod=%q}", w.Labels(0, 0).Get("pod"))},
		{"series by regexp", `series?match[]={instance=~".*[.]7:8080",handler=~".*order.*"}`},
		{"regexp", `query?time=3630&query=count({pod=~".*out-[12]-.*",code!="200"})`},
	} {
		benchmarkRequest(b, api, q[0], q[1])
	}
}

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
