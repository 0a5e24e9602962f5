package prom

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAQueryFromWithinTheNodeWaitsForARestoreButNotForRowsThatAreGivenUp(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	for _, pending := range []bool{true, false} {
		rec := querytest.Record(extent.All, f.Nodes[:quorum.Replicas]...)
		rec.Losses = []quorum.Loss{{MaxTime: 60_000, Unrestored: &quorum.Unrestored{Pending: pending, Keys: extent.Ranges{extent.All}}}}
		f.Publish(f.Nodes, rec)
		for _, text := range []string{"load", "sum(count_over_time(load[1m]))"} {
			samples, warnings, err := f.api.engine.Instant(t.Context(), "t", text, time.Unix(0, 0))
			if pending {
				require.ErrorContains(t, err, "they are being restored")
				require.True(t, engine.MayPass(err))
				continue
			}
			require.NoError(t, err)
			require.Len(t, samples, 1)
			require.Len(t, warnings, 1)
		}
	}
}

func TestARangeOfOneStepWarnsThatASortHasNoEffect(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	_, body := f.ask("query_range?query=sort(up)&start=0&end=30&step=60")
	require.Contains(t, body, "sort is ineffective")
}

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

func TestASumThatCouldOverflowIsTheEngines(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	// The engine adds in the order of the labels, in which the values cancel before they can overflow.
	for i := range 100 {
		f.Write(minutely(labels.FromStrings("__name__", "huge", "i", fmt.Sprintf("%02d", i)), float64(1-i%2*2)*1e308))
	}
	for _, query := range []string{"sum(huge @ 0)", "sum(huge)", "sum(last_over_time(huge[1m]))"} {
		f.answers("query?time=0&query="+query, `[0,"0"]`)
	}
}

func TestATieOfZerosIsTheEngines(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	// The engine keeps the first, which is the only one with its sign.
	for i := range 100 {
		zero := math.Copysign(0, float64(min(i, 1))-0.5)
		f.Write(minutely(labels.FromStrings("__name__", "zero", "i", fmt.Sprintf("%02d", i)), zero, -zero))
	}
	for _, query := range []string{"min(zero)", "max(zero)", "max(last_over_time(zero[1m]))"} {
		f.answers("query_range?start=0&end=60&step=60&query="+query, `[[0,"-0"],[60,"0"]]`)
	}
}
