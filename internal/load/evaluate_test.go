package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/load"
)

func TestEvaluateAndCompareResults(t *testing.T) {
	w := load.New(load.Config{Start: start, Series: 2 * load.PodSeries})
	at := w.StepStart(10) - 1
	got, err := w.Evaluate(t.Context(), 10, "sum(count_over_time("+load.WideMetric+"[1h]))", at, at, time.Second)
	require.NoError(t, err)

	reply := `{"data": {"result": [{"metric": {}, "values": [[` + load.Seconds(at) + `, "1020"]]}]}}`
	want, err := load.ParseResult([]byte(reply))
	require.NoError(t, err)
	require.NoError(t, load.SameResult(want, got))

	want[0].Values[0]++
	require.ErrorContains(t, load.SameResult(want, got), "not 1021")
	require.ErrorContains(t, load.SameResult(nil, got), "1 series, not 0")
	_, err = load.ParseResult([]byte(`{"isPartial": true}`))
	require.ErrorIs(t, err, load.ErrPartial)
}
