package api_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestLabelsAreChargedForEachDay(t *testing.T) {
	const series, days, dayMillis = 100, 88, 86_400_000
	long := strings.Repeat("x", 10_000)
	every := func(millis int64) (request []prompb.TimeSeries, lines []byte) {
		for i := range series {
			s, samples := one(now, "m", "i", strconv.Itoa(i), "long", long), new(rows.Samples)
			samples.Append(now, math.Float64bits(1), "")
			for back := int64(1); back < days; back++ {
				s.Samples = append(s.Samples, prompb.Sample{Timestamp: now - back*millis})
				samples.Append(now-back*millis, 0, "")
			}
			request, lines = append(request, s), jsonl.Append(lines, rows.NewSeries("default", rowstest.Labels("m", "i", strconv.Itoa(i), "long", long)), samples)
		}
		return request, lines
	}
	f := newFront(api.Config{WriteMemoryBytes: 64 << 20})
	request, _ := every(1000)
	requireReply(t, f.write(v1(t, request...)), http.StatusNoContent)
	request, lines := every(dayMillis)
	requireReply(t, f.write(v1(t, request...)), http.StatusRequestEntityTooLarge, "more memory")

	f.saved = nil
	f.before = func(b *rows.Batch) error {
		require.Less(t, b.Len()*len(long), 4<<20, "an import saves a few such series at a time")
		return nil
	}
	requireReply(t, f.post("/api/v1/import", lines), http.StatusNoContent)
	require.Len(t, f.saved, series*days)
}

func TestARowThatMayNotBeTooNewIsRetriedWhileTheTimeIsInDoubt(t *testing.T) {
	const later = now + 3_600_000
	f := newFront(api.Config{})
	f.timeDoubt = errors.New("the time is in doubt")
	requireReply(t, f.write(v1(t, one(now, "first"), one(later, "last"))), http.StatusServiceUnavailable, "in doubt")
	line := fmt.Appendf(nil, `{"metric":{"__name__":"m"},"values":[1],"timestamps":[%d]}`, later)
	requireReply(t, f.post("/api/v1/import", line), http.StatusServiceUnavailable, "in doubt")
	point := fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"m","gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":1}]}}]}]}]}`, later*1_000_000)
	requireReply(t, f.post("/otlp/v1/metrics", point, "Content-Type", "application/json"), http.StatusServiceUnavailable, "in doubt")
	require.Empty(t, f.saved)

	requireReply(t, f.write(v1(t, one(now, "m"))), http.StatusNoContent)
}
