package prom

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// histograms writes series of the metric h, with 100 buckets and a row each minute.
func (f *fixture) histograms(series, count int) {
	batch := new(rows.Batch)
	for i := range series {
		s := rows.NewSeries("t", rowstest.Labels("h", "i", strconv.Itoa(i)))
		for n := range int64(count) {
			h := &histogram.Histogram{Count: uint64(100 * n), PositiveSpans: []histogram.Span{{Length: 100}}, PositiveBuckets: make([]int64, 100)}
			h.PositiveBuckets[0] = n
			batch.Add(s, n*60_000, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
		}
	}
	f.Write(batch)
}

// liveGrowth returns the most that the live heap grew while a function ran.
func liveGrowth(during func()) int64 {
	// What is allocated during a collection counts as live. This keeps that small, however slowly the collector's own threads run.
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	var done atomic.Bool
	before, most := querytest.LiveHeap(), make(chan int64)
	go func() {
		peak := before
		for !done.Load() {
			peak = max(peak, querytest.LiveHeap())
			time.Sleep(5 * time.Millisecond)
		}
		most <- peak
	}()
	during()
	done.Store(true)
	return <-most - before
}

// withExactHeap runs a test in a process whose collections stop the world, so that liveGrowth counts no garbage.
// The runtime reads that setting only at its start.
func withExactHeap(t *testing.T, test func(*testing.T)) {
	const setting = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") == setting {
		test(t)
		return
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "GODEBUG="+setting)
	output, err := again.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

func TestALargeQueryIsEvaluatedInStretches(t *testing.T) {
	const budget = 8 << 20
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget})
	f.histograms(20, 100)
	f.grid(1200, 2)
	for _, query := range []string{
		"histogram_quantile(0.99,sum(rate(h[5m])))",
		"max(time()-m @ 1)",
		"sum(last_over_time(m[10s])*60)",
		`count(count_values("v",timestamp(vector(1))))`,
	} {
		// Whole, each would take over 35 MiB. What is allocated during a collection counts as live, so there is a margin.
		grown := liveGrowth(func() { f.answers("query_range?start=0&end=6000&step=3&query="+query, `"values"`) })
		require.Less(t, grown, int64(3*budget), query)
	}
}

func TestStretchesGiveTheSameAnswer(t *testing.T) {
	whole := withPairs(t, 3, func(g *target) []agent { return []agent{{name: "a", away: g.outages()[0]}, {name: "b"}} })
	small := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 3 << 20})
	small.readFrom(whole)
	for _, query := range []string{
		"max(x*2-x/3)", "max(rate(x[5m])-x @ end())", "min(max_over_time(rate(x[1m])[5m:20s])*time())", `count(count_values("v",x))`,
		`count by (odd, zone) (count_values by (odd, region, zone) ("build",label_replace(label_replace(x*0,"odd","y","id",".*[13579]"),"zone","z","id","1.*")))`,
		"max(max_over_time(x[5m:7s] @ 900)-x)", "max(histogram_count(rate(h[2m])))", `max by (odd) (label_replace(x,"odd","yes","id",".*[13579]")*1)`,
	} {
		request := "query_range?start=100.5&end=3000&step=2&query=" + query
		status, want := whole.ask(request)
		require.Equal(t, http.StatusOK, status, want)
		_, got := small.ask(request)
		require.Equal(t, want, got, query)
	}
}

func TestStretchesDoNotMoveAnAt(t *testing.T) {
	whole := newFixture(t, querytest.Options{}, engine.Config{})
	for i := range 30 {
		values := make([]float64, 50)
		for j := range values {
			values[j] = float64(i * j * j)
		}
		whole.Write(minutely(labels.FromStrings("__name__", "x", "i", strconv.Itoa(i)), values...))
	}
	small := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 6 << 20})
	small.readFrom(whole)
	for _, operand := range []string{
		"x offset 0.0005 @ 900", "rate(x[200.0005] @ 900)", "rate(x[5m:10s] offset 0.0005 @ 900)",
		"max_over_time((x @ 900)[1m:8s] offset -59s)", "max_over_time((x @ 900)[1m:2s] @ 1610)", "max_over_time((x @ 900)[1m:2s] @ 884)",
	} {
		request := "query_range?start=100&end=3000&step=2&query=max(x*" + operand + ")"
		status, want := whole.ask(request)
		require.Equal(t, http.StatusOK, status, want)
		_, got := small.ask(request)
		assert.Equal(t, want, got, operand)
	}
}

func TestWhatAQueryWouldMakeIsChargedFirst(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20})
	f.grid(300, 1)
	for _, tenfold := range []string{`label_join(%s,"i",""` + strings.Repeat(`,"i"`, 10) + ")", `label_replace(%s,"i","` + strings.Repeat("$1", 10) + `","i","(.*)")`} {
		query := fmt.Sprintf(tenfold, "m")
		f.answers("query?time=0&query=count("+query+")", `"300"`)
		for range 4 {
			query = fmt.Sprintf(tenfold, query)
		}
		f.fails("query?time=0&query=count("+query+")", http.StatusUnprocessableEntity, "16 MiB in memory")
	}
	f.answers(`query?time=0&query=count(m{i=~"[0-9]{1,1000}"})`, `"300"`)
	for _, term := range []string{".{1000}", `\\pL`, `.\x7b1000}`} {
		selector := `m{i=~"` + strings.Repeat(term, 700) + `"}`
		for _, request := range []string{"query?query=", "series?match[]=", "labels?extra_filters[]="} {
			f.fails(request+selector, http.StatusBadRequest, "regular expressions exceed")
		}
	}
}

func TestFewValuesInASubqueryTakeLittleMemory(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20})
	f.grid(30, 1500)
	for _, operand := range []string{"m", "round(m*2)>=0", "max by (i) (last_over_time(m[5s]))", "count(m)"} {
		f.answers(`query?time=1499&query=max_over_time(count(count_values("v",`+operand+`))[1400s:1s])`, `"1"`)
	}
}

// largestWrite is a client that notes the most that it is sent at once.
type largestWrite struct {
	*httptest.ResponseRecorder
	bytes int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.bytes = max(w.bytes, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestAnExportSendsALongSeriesAsItIsRendered(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.histograms(1, 25_000)
	w := &largestWrite{ResponseRecorder: httptest.NewRecorder()}
	f.api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(t.Context(), "t"), http.MethodGet, "/api/v1/export?match[]=h", nil))
	require.Greater(t, w.Body.Len(), 8*exportChunkBytes)
	require.Less(t, w.bytes, 3*exportChunkBytes)
}

func TestALongSeriesDoesNotOutlastItsTimeout(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.grid(1, 200_000)
	// A replica evaluates the first, and the engine the others.
	for _, query := range []string{"stddev_over_time(m[2d])", "stddev_over_time(m[2d:1s])", "quantile_over_time(time()/4e5,m[2d])"} {
		began := time.Now()
		f.fails("query_range?timeout=1&start=190000&end=200000&step=1&query="+query, http.StatusServiceUnavailable, "timed out")
		require.Less(t, time.Since(began), 15*time.Second, "all its steps take much longer")
	}
}

func TestABugFailsOnlyItsRead(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	var broken atomic.Bool
	f.Intercept = func(_ *querytest.Node, method string) error {
		if method == "query.read" && broken.Load() {
			return []error{}[len(method)]
		}
		return nil
	}
	broken.Store(true)
	f.fails("query?time=0&query=up or load", http.StatusServiceUnavailable, "internal error")
	broken.Store(false)
	f.answers("query?time=0&query=count(up or load)", `"2"`)
}

func TestASumOverTimeIsChargedForAllItsBuckets(t *testing.T) {
	withExactHeap(t, testSumOfManyBuckets)
}

func testSumOfManyBuckets(t *testing.T) {
	const budget = 8 << 20
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget}), new(rows.Batch)
	for i := range 4 {
		s := rows.NewSeries("t", rowstest.Labels("g", "i", strconv.Itoa(i)))
		for n := range int32(40) {
			h := &histogram.Histogram{
				CounterResetHint: histogram.GaugeType, Schema: 8, Count: 100, PositiveSpans: []histogram.Span{{Offset: 100 * n, Length: 100}}, PositiveBuckets: make([]int64, 100),
			}
			h.PositiveBuckets[0] = 1
			batch.Add(s, int64(n)*1000, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
		}
	}
	f.Write(batch)
	for _, window := range []string{"g[1h]", "g[1h:2s]"} {
		// The sums take 36 MiB or more, and the samples that they are of 0.2.
		f.fails("query_range?start=40&end=640&step=1&query=sum_over_time("+window+")", http.StatusUnprocessableEntity, "8.0 MiB in memory")
	}
	grown := liveGrowth(func() {
		f.answers("query_range?start=40&end=400&step=1&query=histogram_quantile(0.9,sum_over_time(g[1h]))", `"values"`)
	})
	require.Less(t, grown, int64(budget))
}

func TestAnOperandThatIsTooLargeWholeGoesToTheEngine(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	f.grid(200, 100)
	for _, query := range []string{"count(last_over_time(m[5m])>=0)", "count(topk(500,last_over_time(m[5m])))*count(m)/200"} {
		f.answers("query_range?start=0&end=100&step=0.05&query="+query, `[100,"200"]`)
	}
	f.fails("query_range?start=0&end=100&step=0.05&query=last_over_time(m[5m])*8", http.StatusUnprocessableEntity, "4.0 MiB in memory")
}

func TestAnOperandIsChargedForWhatIsKeptOfIt(t *testing.T) {
	// The operand and the answer take 3.2 MB each, and the rows twice that.
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 7 << 20})
	f.grid(200, 2000)
	f.answers("query_range?start=1&end=1999&step=2&query=count_over_time(m[2s])*8", `[1999,"16"]`)
}

func TestASumOfSparseHistogramsIsChargedForAllItsBuckets(t *testing.T) {
	withExactHeap(t, testSumOfSparseHistograms)
}

func testSumOfSparseHistograms(t *testing.T) {
	const budget = 16 << 20
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget}), new(rows.Batch)
	for i := range int32(150) {
		h := &histogram.Histogram{Schema: 8, Count: 20, PositiveSpans: []histogram.Span{{Offset: 20 * i, Length: 20}}, PositiveBuckets: make([]int64, 20)}
		h.PositiveBuckets[0] = 1
		name := strconv.Itoa(int(i))
		batch.Add(rows.NewSeries("t", rowstest.Labels("h", "i", name, "job", "large")), 0, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
		batch.Add(rows.NewSeries("t", rowstest.Labels("other", "job", name)), 0, 0, rows.EncodeExtra(rows.Extra{Histogram: new(histogram.Histogram)}))
	}
	f.Write(batch)
	// Each of these repeats a sum of 24 kB 750 times or more.
	for _, query := range []string{
		"query_range?start=1&end=5&step=1&query=sum(h)-on()group_right()h",
		"query_range?start=1&end=5&step=1&query=sum by(job)(h or other)-on(job)group_right()h",
		"query_range?start=1&end=1000&step=1&query=sum(h@0)*time()",
	} {
		f.fails(query, http.StatusUnprocessableEntity, "16 MiB in memory")
	}
	f.answers("query_range?start=1&end=100&step=1&query=histogram_count(sum(h))", `[100,"3000"]`)
	grown := liveGrowth(func() {
		f.answers("query_range?start=1&end=5&step=1&query=histogram_count(sum(h)-on()group_right()h)", `[5,"2980"]`)
	})
	require.Less(t, grown, int64(budget))
}

func TestASubqueryIsChargedForTheHistogramsThatItsWindowsRepeat(t *testing.T) {
	withExactHeap(t, testRepeatedHistogramsOfASubquery)
}

func testRepeatedHistogramsOfASubquery(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20}), new(rows.Batch)
	large := &histogram.Histogram{Schema: 8, Count: 3000, PositiveSpans: []histogram.Span{{Length: 3000}}, PositiveBuckets: make([]int64, 3000)}
	large.PositiveBuckets[0] = 1
	batch.Add(rows.NewSeries("t", rowstest.Labels("h", "life", "short")), 0, 0, rows.EncodeExtra(rows.Extra{Histogram: large}))
	for minute := range int64(1440) {
		batch.Add(rows.NewSeries("t", rowstest.Labels("h", "life", "long")), minute*60_000, 0, rows.EncodeExtra(rows.Extra{Histogram: new(histogram.Histogram)}))
	}
	f.Write(batch)
	// The subquery has 24 kB at five steps, and the result at 2,001.
	const query = "query_range?start=0&end=80000&step=40&query="
	for _, inner := range []string{"h", "sum by(life)(h)", "(h*2)", "(histogram_count(h)*on(life)h)", "sum_over_time(h[2m])"} {
		grown := liveGrowth(func() {
			f.answers(query+"histogram_sum(sum(last_over_time("+inner+"[1d:1m])))", `[80000,"0"]`)
		})
		assert.Less(t, grown, int64(16<<20), "%s went past the budget", inner)
	}
}

func TestASubqueryOverHistogramsThatComeAndGoIsAnswered(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20}), new(rows.Batch)
	add := func(pod int, buckets uint32, from, minutes int) {
		h := &histogram.Histogram{Schema: 3, Count: uint64(buckets), PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: make([]int64, buckets)}
		h.PositiveBuckets[0] = 1
		for minute := from; minute < from+minutes; minute++ {
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", "pod", strconv.Itoa(pod))), int64(minute)*60_000, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
		}
	}
	for pod := range 20 {
		add(pod, 10, 0, 360)
	}
	for job := range 350 {
		add(20+job, 160, job, 3)
	}
	f.Write(batch)
	for _, expr := range []string{
		"histogram_count(sum(last_over_time(h[6h:1m])))",
		"histogram_count(sum(avg_over_time(rate(h[5m])[1h:1m])))",
		"histogram_count(avg_over_time(sum(rate(h[5m]))[6h:1m]))",
		"max(max_over_time(histogram_quantile(0.9,sum by(pod)(rate(h[5m])))[6h:1m]))",
	} {
		for _, path := range []string{"query?time=21000&query=", "query_range?start=0&end=21000&step=300&query="} {
			f.answers(path+expr, "[21000,")
		}
	}
}

// Both places raise the warning in the first minute, and then only one does.
func TestAWarningCitesTheSamePlaceInStretches(t *testing.T) {
	whole := newFixture(t, querytest.Options{}, engine.Config{})
	whole.grid(100, 2)
	whole.Write(minutely(labels.FromStrings("__name__", "early"), 1))
	for _, cfg := range []engine.Config{{MemoryBytes: 8 << 20}, limited(engine.Limits{MaxSamples: 50_000})} {
		small := newFixture(t, querytest.Options{}, cfg)
		small.readFrom(whole)
		for _, text := range []string{
			"count(quantile_over_time(2, m[1d]) or quantile_over_time(2, early[1m]))",
			"count(quantile_over_time(2, early[1m]) or quantile_over_time(2, m[1d]))",
			"quantile_over_time(2, (count(quantile_over_time(2, m[1d])) and on () early)[2s:1s])",
		} {
			status, want := whole.ask("query_range?start=0&end=3000&step=1&query=" + text)
			require.Equal(t, http.StatusOK, status, want)
			wantValues, wantPlace, warned := strings.Cut(want, "should be between 0 and 1, got 2")
			require.True(t, warned, want)
			_, got := small.ask("query_range?start=0&end=3000&step=1&query=" + text)
			values, place, _ := strings.Cut(got, "should be between 0 and 1, got 2")
			require.Equal(t, wantValues, values)
			assert.Equal(t, wantPlace, place, text)
		}
	}
}
