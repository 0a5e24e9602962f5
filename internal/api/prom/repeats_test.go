package prom

import (
	"net/http"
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
		batch.Add(rows.NewSeries("t", rowstest.Labels("up", own...)), 0, 0, "")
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
		`sum by(pod)(label_replace(h, "pod", "x", "", "")) * on(pod) group_right label_replace(up, "pod", "x", "", "")`,
		`sum by(service)(h * on(pod) group_left(service) label_replace(up, "service", "x", "", "")) * on() group_right up`,
	} {
		f.fails("query?time=0&query=count("+query+")", http.StatusUnprocessableEntity, "16 MiB in memory")
	}
}
