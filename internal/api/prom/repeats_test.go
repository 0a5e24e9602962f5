package prom

import (
	"math"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAnOperatorIsChargedOnlyForTheSumsThatItRepeats(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, Config{MemoryBytes: 16 << 20}), new(rows.Batch)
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
	whole, batch := newFixture(t, querytest.Options{}, Config{MemoryBytes: 8 << 30}), new(rows.Batch)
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
	small := newFixture(t, querytest.Options{}, Config{MemoryBytes: 16 << 20})
	small.api.cfg.Reader = whole.api.cfg.Reader
	pieces := regexp.MustCompile(`,?\{"metric"|\]\}(,"infos"|,"warnings"|\}\n?$)`) // the engine gives series in any order
	for _, query := range []string{
		"sum by(job)(weight * on(job) group_left sum by(job)(sum_over_time(h[90s])))",
		"histogram_count(sum(sum by(job)(h offset 1m) / on(job) group_right weight))",
		"histogram_quantile(0.9, sum by(job)(weight * on(job) group_left sum by(job)(increase(h[2m] anchored))))",
		"sum by(job)(weight * on(job) group_left sum by(job)(h @ 130))",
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
