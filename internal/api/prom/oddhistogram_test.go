package prom

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAStoredHugeBucketIndexFailsAQueryByName(t *testing.T) {
	for _, label := range []string{"pod", "__replica__"} {
		f := newFixture(t, querytest.Options{}, engine.Config{})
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

// Prometheus counts the second histogram's observation in the first's wider zero bucket, and again in the coarser bucket that straddles that.
func TestASumOfUnlikeHistogramsIsAsInPrometheus(t *testing.T) {
	const query = `h{pod="a"} + on() h{pod="b"}`
	upstream := promqltest.LoadedStorage(t, `load 1m
		h{pod="a"} {{schema:-1 z_bucket_w:2 count:0}}
		h{pod="b"} {{schema:0 count:1 offset:1 buckets:[1]}}`)
	reference := promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)
	q, err := reference.NewInstantQuery(t.Context(), upstream, nil, query, time.Unix(0, 0))
	require.NoError(t, err)
	defer q.Close()
	want, err := q.Exec(t.Context()).Vector()
	require.NoError(t, err)
	sum := want[0].H
	require.Equal(t, []float64{1, 1, 1}, append([]float64{sum.Count, sum.ZeroCount}, sum.PositiveBuckets...))

	f, batch := newFixture(t, querytest.Options{}, engine.Config{}), new(rows.Batch)
	for pod, h := range map[string]*histogram.Histogram{
		"a": {Schema: -1, ZeroThreshold: 2},
		"b": {Count: 1, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []int64{1}},
	} {
		batch.Add(rows.NewSeries("t", rowstest.Labels("h", "pod", pod)), 0, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
	}
	f.Write(batch)
	f.answers("query?time=0&query="+query, `{"count":"1","sum":"0","buckets":[[3,"-2","2","1"],[0,"2","4","1"]]}`)
}
