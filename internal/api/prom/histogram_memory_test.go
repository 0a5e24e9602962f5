package prom

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// writeHistograms gives each series a row a minute, with so many buckets from its own offset on.
func (f *fixture) writeHistograms(series, minutes, buckets int, offset func(series int) int) {
	var batch rows.Batch
	for i := range series {
		h := &histogram.Histogram{
			Schema: 8, Count: uint64(buckets), PositiveBuckets: make([]int64, buckets),
			PositiveSpans: []histogram.Span{{Offset: int32(offset(i)), Length: uint32(buckets)}},
		}
		h.PositiveBuckets[0] = 1
		s, extra := rows.NewSeries("t", rowstest.Labels("h", "i", fmt.Sprint(i))), rows.Extra{Histogram: h}
		for minute := range int64(minutes) {
			batch.Add(s, minute*60_000, extra.Value(), rows.EncodeExtra(extra))
		}
	}
	f.Write(&batch)
}

func TestAGraphOfHistogramsIsSentAsItIsPrinted(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeHistograms(4, 1100, 40, func(int) int { return 0 })
	w := &cutRecorder{ResponseRecorder: httptest.NewRecorder()}
	f.api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(t.Context(), "t"), http.MethodGet, "/api/v1/query_range?query=h&start=0&end=66000&step=60", nil))
	require.Greater(t, w.Body.Len(), 2*sendBytes)
	sent := 0
	for _, cut := range w.cuts {
		require.Less(t, cut-sent, 2*flushBytes)
		sent = cut
	}
}

// With buckets of their own, each of the results has those of all 300 series, which is 14 MB in all.
func TestASumIsChargedForTheBucketsOfAllItsSeries(t *testing.T) {
	for spread, want := range map[int]int{0: http.StatusOK, 20: http.StatusUnprocessableEntity} {
		f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
		f.writeHistograms(300, 1, 20, func(i int) int { return i * spread })
		status, body := f.ask("query?time=0&query=histogram_quantile(0.9, sum(h) - on() group_right h)")
		require.Equal(t, want, status, "%.200s", body)
	}
}

// The rate of these has no buckets, but is computed in the room of 500. That room is 40 MB in all.
func TestAnAnswerKeepsNoRoomForBucketsThatItLacks(t *testing.T) {
	withExactHeap(t, func(t *testing.T) {
		const budget = 16 << 20
		f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: budget})
		f.writeHistograms(10, 18, 500, func(int) int { return 0 })
		grown := liveGrowth(func() { f.answers("query_range?start=61&end=1060&step=1&query=rate(h[5m])", `[1060,{"count":"0"`) })
		require.Less(t, grown, int64(budget))
	})
}
