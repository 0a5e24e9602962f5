package api_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/api"
)

func TestAHugeBucketIndexIsRejectedOnEveryWayIn(t *testing.T) {
	const why = "bucket index out of range"
	for _, c := range []struct{ schema, offset int32 }{{0, 2_000_000}, {8, math.MaxInt32 - 9}, {-4, -math.MaxInt32}, {30, math.MaxInt32}} {
		f, series := newFront(api.Config{}), one(now, "h")
		h := &histogram.Histogram{
			Schema: c.schema, Count: 2, PositiveSpans: []histogram.Span{{Offset: c.offset, Length: 1}, {Offset: 5, Length: 1}}, PositiveBuckets: []int64{1, 0},
		}
		series.Samples, series.Histograms = nil, []prompb.Histogram{prompb.FromIntHistogram(now, h), prompb.FromFloatHistogram(now-1, h.ToFloat(nil))}
		requireReply(t, f.write(v1(t, series)), http.StatusBadRequest, "bad_histogram: 2", why)

		line := fmt.Sprintf(`{"metric":{"__name__":"h"},"timestamps":[%d],"values":[0],"histograms":{"0":{"schema":%d,"zero_threshold":0,"sum":0,`+
			`"negative_spans":[{"offset":%d,"length":2}],"float":{"count":2,"zero_count":0,"negative":[1,1]}}}}`, now, c.schema, c.offset)
		requireReply(t, f.post("/api/v1/import", []byte(line)), http.StatusBadRequest, "bad_histogram: 1", why)

		all := pmetric.NewMetrics()
		addExponential(newScope(all), "h", c.schema).Positive().SetOffset(c.offset)
		saved, rejected := f.translate(t, all)
		require.Empty(t, saved)
		require.EqualValues(t, 1, rejected.RejectedDataPoints())
		require.Contains(t, rejected.ErrorMessage(), why)
	}
}
