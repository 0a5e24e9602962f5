package prom

import (
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAStoredNaNThresholdFailsAQueryByName(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	var batch rows.Batch
	for _, pod := range []string{"a", "b"} {
		for i := range int64(4) {
			extra := rows.Extra{Histogram: &histogram.Histogram{ZeroThreshold: math.NaN(), ZeroCount: uint64(i), Count: uint64(i)}}
			batch.Add(rows.NewSeries("t", rowstest.Labels("h", "pod", pod)), i*15_000, extra.Value(), rows.EncodeExtra(extra))
		}
	}
	f.Write(&batch)
	for _, text := range []string{"rate(h[5m])", "sum(h)", "h-h", "sum_over_time(h[5m:15s])"} {
		f.fails("query?time=60&query="+text, http.StatusUnprocessableEntity, "zero threshold is NaN")
	}
}
