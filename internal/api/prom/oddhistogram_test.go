package prom

import (
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAStoredHugeBucketIndexFailsAQueryByName(t *testing.T) {
	for _, label := range []string{"pod", "__replica__"} {
		f := newFixture(t, querytest.Options{}, Config{})
		var batch rows.Batch
		for i, offset := range []int32{math.MaxInt32 - 1, -math.MaxInt32} {
			h := &histogram.Histogram{Count: 1, PositiveSpans: []histogram.Span{{Offset: offset, Length: 1}}, PositiveBuckets: []int64{1}}
			extra := rows.Extra{Histogram: h}
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", label, "ab"[i:i+1])), 45_000, extra.Value(), rows.EncodeExtra(extra))
		}
		f.Write(&batch)
		for _, text := range []string{"rate(h[5m])", "sum(h)", "h-h", "sum_over_time(h[5m:15s])"} {
			f.fails("query?time=60&query="+text, http.StatusUnprocessableEntity, "bucket index out of range")
		}
	}
}
