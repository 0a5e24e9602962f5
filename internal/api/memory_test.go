package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/memory/memorytest"
)

// shape is one way in which a valid request can grow. At its most it is still below every limit.
type shape struct {
	name, path, contentType string
	most                    int
	body                    func(t testing.TB, n int) []byte
}

var shapes = []shape{
	{"series", "/api/v1/write", "", 100_000, func(t testing.TB, n int) []byte { return v1(t, many("up", n)...) }},
	{"samples, newest first", "/api/v1/write", "", 1_000_000, func(t testing.TB, n int) []byte {
		series := one(now, "up")
		for i := range n {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: now - int64(i)})
		}
		return v1(t, series)
	}},
	{"labels, in reverse order", "/api/v1/write", "", 4000, func(t testing.TB, n int) []byte {
		series := one(now, "up")
		for i := range n {
			series.Labels = append(series.Labels, prompb.Label{Name: strconv.Itoa(9999 - i), Value: "v"})
		}
		return v1(t, series)
	}},
	{"buckets", "/api/v1/write", "", 50_000, func(t testing.TB, n int) []byte {
		series := one(now, "up")
		series.Histograms = []prompb.Histogram{{
			Timestamp: now, PositiveSpans: []prompb.BucketSpan{{Length: uint32(n)}}, PositiveDeltas: make([]int64, n),
		}}
		return v1(t, series)
	}},
	{"symbols", "/api/v1/write", v2Type, 100_000, func(t testing.TB, n int) []byte {
		request := writev2.Request{Symbols: []string{"", "__name__", "up", "i"}}
		for i := range n {
			request.Symbols = append(request.Symbols, strconv.Itoa(i))
			request.Timeseries = append(request.Timeseries,
				writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, uint32(4 + i)}, Samples: []writev2.Sample{{Timestamp: now}}})
		}
		return compressed(t, &request)
	}},
	{"OTLP points", "/otlp/v1/metrics", "application/json", 50_000, func(_ testing.TB, n int) []byte {
		points := make([]string, n)
		for i := range points {
			points[i] = fmt.Sprintf(`{"timeUnixNano":"%d","asInt":"1","attributes":[{"key":"i","value":{"intValue":"%d"}}]}`, now*1e6, i)
		}
		return fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"up","gauge":{"dataPoints":[%s]}}]}]}]}`, strings.Join(points, ","))
	}},
	{"lines", "/api/v1/import", "", 100_000, func(_ testing.TB, n int) []byte { return []byte(strings.Repeat(upLine, n)) }},
	{"values of a line", "/api/v1/import", "", 500_000, func(_ testing.TB, n int) []byte {
		return fmt.Appendf(nil, `{"metric":{"__name__":"up"},"values":[%s1],"timestamps":[%s%d]}`,
			strings.Repeat("1,", n), strings.Repeat(fmt.Sprint(now, ","), n), now)
	}},
}

// discard is a writer that keeps nothing, so that only the front's own cost is seen.
type discard struct{}

func (discard) Write(context.Context, *rows.Batch) error { return nil }

// sender returns a function that sends the shape, at size n, to a front that has seen no series.
func (s shape) sender(t testing.TB, n int) func() {
	body := s.body(t, n)
	return func() {
		f := front{handler: api.New(api.Config{
			Writer: discard{}, Table: rows.NewSeriesTable(0),
			Now: func() (time.Time, error) { return time.UnixMilli(now), nil }, Horizon: func() extent.Day { return horizon },
		})}
		w := f.post(s.path, body, "Content-Type", s.contentType)
		require.Less(t, w.Code, http.StatusMultipleChoices, "%.500s", w.Body)
	}
}

// Ten times the input may take twenty times the memory, since buffers grow by doubling.
func TestMemoryGrowsInProportionToTheInput(t *testing.T) {
	for _, s := range shapes {
		allocated := func(n int) uint64 {
			return memorytest.Allocated(s.sender(t, n))
		}
		tenth, whole := allocated(s.most/10), allocated(s.most)
		t.Logf("%s: %d kB, then %d kB", s.name, tenth/1000, whole/1000)
		require.Less(t, whole, 20*tenth, s.name)
	}
}

// Time is in proportion to the input where ns/item is the same at both sizes.
func BenchmarkProportion(b *testing.B) {
	for _, s := range shapes {
		for _, n := range []int{s.most / 10, s.most} {
			b.Run(fmt.Sprint(s.name, "/", n), func(b *testing.B) {
				send := s.sender(b, n)
				for b.Loop() {
					send()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/item")
			})
		}
	}
}
