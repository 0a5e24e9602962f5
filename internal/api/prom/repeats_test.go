package prom

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAnOperatorIsChargedOnlyForTheSumsThatItRepeats(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20}), new(rows.Batch)
	for i := range 1000 {
		h := &histogram.Histogram{Schema: 8, Count: 10, PositiveSpans: []histogram.Span{{Offset: int32(10 * i), Length: 10}}, PositiveBuckets: make([]int64, 10)}
		h.PositiveBuckets[0] = 1
		own := []string{"job", "all", "pod", strconv.Itoa(i), "service", strconv.Itoa(max(i, 99))} // one has 100 pods
		batch.Add(rows.NewSeries("t", rowstest.Labels("h", own...)), 0, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
		batch.Add(rows.NewSeries("t", rowstest.Labels("up", own...)), 0, math.Float64bits(1), "")
	}
	f.Write(batch)
	for query, count := range map[string]string{
		"sum by(pod)(h) * on(pod) group_right up":                                                               "1000",
		"up * on(pod) group_left sum without(job)(h)":                                                           "1000",
		"sum by(service)(h) - on(service) group_right h":                                                        "1000",
		"sum by(pod,job)(h) * ignoring(service) group_right up":                                                 "1000",
		`up * on(pod) label_replace(sum(h), "pod", "7", "", "")`:                                                "1",
		"(sum by(pod)(h) + sum by(pod)(h)) * on(pod) group_right up":                                            "1000",
		"sum by(pod)(h * on(pod) group_left(job) up) * on(pod) group_right() (up * on(pod) group_left(job) up)": "1000",
		"sum(h) or h":       "1001",
		"h and on() sum(h)": "1000",
		`up unless on(pod) label_replace(sum(h), "pod", "7", "", "")`: "999",
	} {
		t.Run(query, func(t *testing.T) {
			status, body := f.ask("query?time=0&query=count(" + query + ")")
			require.Equal(t, http.StatusOK, status, body)
			require.Contains(t, body, `[0,"`+count+`"]`)
		})
	}
	// Each of these repeats a sum of 80 kB 1,000 times.
	for _, query := range []string{
		"sum by(job)(h) * on(job) group_right up",
		"sum by(pod)(sum without(pod,service)(h)) * on() group_right up",
		"(sum(h) or sum(up)) * on() group_right up",
		"(sum(up) * sum(h)) * on() group_right up",
		"sum(up * h) * ignoring(job,pod,service) group_right up",
		`sum by(service)(label_replace(h, "service", "x", "", "")) * on(service) group_right label_replace(up, "service", "x", "", "")`,
		`sum by(service)(h * on(pod) group_left(service) label_replace(up, "service", "x", "", "")) * on() group_right up`,
	} {
		f.fails("query?time=0&query=count("+query+")", http.StatusUnprocessableEntity, "16 MiB in memory")
	}
}

// The pods have scales of their own, so a job's sum has 100 buckets and its bound thousands. One job is away for a while, and one restarts.
func TestAJoinIsChargedForTheSizeThatItsSumsHave(t *testing.T) {
	whole, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 30}), new(rows.Batch)
	for i := range 600 {
		schema, job := int32(3+i/4%6), i%4
		own := []string{"job", strconv.Itoa(job), "pod", strconv.Itoa(i)}
		for minute := range int64(12) {
			count := 1 + minute
			if job == 1 {
				count = 1 + minute%6
			}
			h := &histogram.Histogram{
				Schema: schema, Count: uint64(100 * count), PositiveBuckets: make([]int64, 100),
				PositiveSpans: []histogram.Span{{Offset: int32(i*37) % (13<<schema - 100), Length: 100}},
			}
			if h.PositiveBuckets[0] = count; job != 0 || minute < 4 || minute > 7 {
				batch.Add(rows.NewSeries("t", rowstest.Labels("h", own...)), minute*60_000, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
			}
			batch.Add(rows.NewSeries("t", rowstest.Labels("weight", own...)), minute*60_000, math.Float64bits(float64(1+i%3)), "")
		}
	}
	whole.Write(batch)
	small := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20})
	small.readFrom(whole)
	pieces := regexp.MustCompile(`,?\{"metric"|\]\}(,"infos"|,"warnings"|\}\n?$)`) // the engine gives series in any order
	for _, query := range []string{
		"sum by(job)(weight * on(job) group_left sum by(job)(sum_over_time(h[90s])))",
		"histogram_count(sum(sum by(job)(h offset 1m) / on(job) group_right weight))",
		"histogram_quantile(0.9, sum by(job)(weight * on(job) group_left sum by(job)(increase(h[2m] anchored))))",
		"sum by(job)(weight * on(job) group_left sum by(job)(h @ 130))",
		"sum by(job)(weight * on(job) group_left() (avg by(job)(weight) * sum by(job)(h)))",
		"sum by(job)(weight * on(job) group_left() (count by(job)(weight) * on(job) group_left sum by(job)(h @ 130)))",
		"sum by(job)(weight * on(job) group_left() (sum by(job)(h) - sum by(job)(h @ start())))",
		"count_over_time(sum by(job)(weight * on(job) group_left sum by(job)(last_over_time(h[1m])))[3m:1m])",
		"sum by(job)(weight @ 60 * on(job) group_left sum by(job)(h @ 130)) * time()",
		"count(weight * on(pod) group_left sum by(pod)(h) or weight * on(job) group_left sum by(job)(h))",
	} {
		for _, request := range []string{"query?time=400.5&query=", "query_range?start=130&end=700&step=70&query="} {
			_, want := whole.ask(request + query)
			status, got := small.ask(request + query)
			require.Equal(t, http.StatusOK, status, query+got)
			require.ElementsMatch(t, pieces.Split(want, -1), pieces.Split(got, -1), request+query)
		}
	}
}

// flat returns a histogram with one observation in each of so many buckets, encoded.
func flat(first, buckets int) string {
	h := &histogram.Histogram{
		Schema: 8, Count: uint64(buckets), PositiveSpans: []histogram.Span{{Offset: int32(first), Length: uint32(buckets)}}, PositiveBuckets: make([]int64, buckets),
	}
	h.PositiveBuckets[0] = 1
	return rows.EncodeExtra(rows.Extra{Histogram: h})
}

// The sums of 15 steps are computed one step at a time, and those of 24 three at a time. The subquery begins at one of those steps.
func TestSumsThatAreComputedFirstDoNotMoveAnAt(t *testing.T) {
	whole, batch := newFixture(t, querytest.Options{}, engine.Config{}), new(rows.Batch)
	for i := range 160 {
		own := []string{"job", strconv.Itoa(i % 20), "pod", strconv.Itoa(i)}
		if i < 40 {
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", own...)), 0, 0, flat(i/20*1000, 1000))
		}
		batch.Add(rows.NewSeries("t", rowstest.Labels("weight", own...)), 0, math.Float64bits(1), "")
	}
	whole.Write(batch)
	whole.Write(minutely(labels.FromStrings("__name__", "load"), 1, 2, 4))
	small := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	small.readFrom(whole)
	for _, steps := range []int{15, 24} {
		for first := 3; first <= 5; first++ {
			request := fmt.Sprintf("query_range?lookback_delta=1h&start=60&end=%d&step=60&query=count("+
				"weight * on(job) group_left() (sum by(job)(h) and on() max_over_time((load @ 120)[2m:1m] @ %d) == 4))", 60*steps, 60*(first+1))
			status, want := whole.ask(request)
			require.Equal(t, http.StatusOK, status, want)
			require.Contains(t, want, `[60,"160"]`)
			_, got := small.ask(request)
			assert.Equal(t, want, got, request)
		}
	}
}

func TestAJoinIsChargedForTheSeriesThatASubqueryMakes(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20}), new(rows.Batch)
	batch.Add(rows.NewSeries("t", rowstest.Labels("h")), 200_000, 0, flat(0, 10_000))
	batch.Add(rows.NewSeries("t", rowstest.Labels("up")), 0, math.Float64bits(1), "")
	for i := range 200 {
		batch.Add(rows.NewSeries("t", rowstest.Labels("queue")), int64(i)*1000, math.Float64bits(float64(i)), "")
		batch.Add(rows.NewSeries("t", rowstest.Labels("part", "version", strconv.Itoa(i))), int64(i)*1000, 0, flat(50*i, 50))
	}
	f.Write(batch)
	f.churn("info", "version", 200, 1000)
	for _, many := range []string{
		`count_over_time(count_values("v", queue)[%s:1s])`,
		`count_over_time((up * on() group_left(version) last_over_time(info[1s]))[%s:1s])`,
		`(none or count_over_time(count_values("v", queue)[%s:1s]))`,
	} {
		// Each series gets a copy of 80 kB.
		query := "query?time=200&query=count(" + many + " * on() group_left h)"
		f.fails(fmt.Sprintf(query, "200s"), http.StatusUnprocessableEntity, "8.0 MiB in memory")
		f.answers(fmt.Sprintf(query, "11s"), `"10"`)
	}
	// Here the side that is repeated comes from one stored series, and its sum from 200 histograms.
	const sum = "sum(last_over_time((up * on() group_left(version) last_over_time(part[1s]))[200s:1s]))"
	f.fails("query?time=200&query=count(info * on() group_left "+sum+")", http.StatusUnprocessableEntity, "8.0 MiB in memory")
}

func TestAJoinIsChargedForSumsWhoseTypeAndUnitAreDropped(t *testing.T) {
	for _, label := range []string{"__type__", "__unit__"} {
		f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20}), new(rows.Batch)
		for i := range 500 {
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", label, "a", "pod", strconv.Itoa(i))), 0, 0, flat(10*i, 10))
			batch.Add(rows.NewSeries("t", rowstest.Labels("up", label, "b", "pod", strconv.Itoa(i))), 0, math.Float64bits(1), "")
		}
		f.Write(batch)
		// This repeats a sum of 40 kB 500 times.
		f.fails("query?time=0&query=count(-up * ignoring(pod) group_left sum without(pod)(-h))", http.StatusUnprocessableEntity, "8.0 MiB in memory")
		f.answers(`query?time=0&query=count(-up{pod=~"."} * ignoring(pod) group_left sum without(pod)(-h))`, `"10"`)
	}
}

func TestAWindowOverAJoinIsChargedForAllTheSeriesThatItTakesFrom(t *testing.T) {
	withExactHeap(t, testWindowOverAJoin)
}

func testWindowOverAJoin(t *testing.T) {
	const budget = 16 << 20
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget}), new(rows.Batch)
	for i := range 60 {
		batch.Add(rows.NewSeries("t", rowstest.Labels("h", "pod", strconv.Itoa(i))), int64(i)*1000, 0, flat(40*i, 40))
	}
	f.Write(batch)
	f.grid(20, 2)
	// Each sum has 2,400 buckets, and those of all steps take 58 MB.
	grown := liveGrowth(func() {
		f.answers("query_range?start=59&end=59.75&step=0.005&query="+
			"count(sum_over_time(((m * 0 - 1) * on() group_left last_over_time(h[1s]))[60s:1s]))", `[59.750,"20"]`)
	})
	require.Less(t, grown, int64(2*budget))
}

func TestAWindowOverAOneToOneJoinIsChargedForAllTheSeriesThatItTakesFrom(t *testing.T) {
	withExactHeap(t, testWindowOverAOneToOneJoin)
}

func testWindowOverAOneToOneJoin(t *testing.T) {
	const budget = 16 << 20
	f, batch := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget}), new(rows.Batch)
	for job := range 20 {
		batch.Add(rows.NewSeries("t", rowstest.Labels("weight", "job", strconv.Itoa(job))), 0, 0, "")
		for i := range 60 {
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", "job", strconv.Itoa(job), "pod", strconv.Itoa(i))), int64(i)*1000, 0, flat(40*i, 40))
		}
	}
	f.Write(batch)
	const sums = "sum_over_time(((weight - 1) * on(job) last_over_time(h[1s]))[60s:1s])"
	grown := liveGrowth(func() { f.answers("query_range?start=59&end=59.75&step=0.005&query=count("+sums+")", `[59.750,"20"]`) })
	require.Less(t, grown, int64(2*budget))
	// Sampling the heap can miss its peak, but a refusal cannot be missed: one step of this repeats a sum of 19 kB 1,200 times.
	f.fails("query?time=59&query=count(count_over_time(h[1m]) * on(job) group_left "+sums+")", http.StatusUnprocessableEntity, "16 MiB in memory")
}
