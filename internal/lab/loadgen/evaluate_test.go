package loadgen_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestEvaluateAndCompareResults(t *testing.T) {
	w := loadgen.New(loadgen.Config{Start: start, Series: 2 * loadgen.PodSeries})
	at := w.StepStart(10) - 1
	got, err := w.Evaluate(t.Context(), 10, "sum(count_over_time("+loadgen.WideMetric+"[1h]))", at, at, time.Second)
	require.NoError(t, err)

	reply := `{"data": {"result": [{"metric": {}, "values": [[` + loadgen.Seconds(at) + `, "1020"]]}]}}`
	want, err := loadgen.ParseResult([]byte(reply))
	require.NoError(t, err)
	require.NoError(t, loadgen.SameResult(want, got))

	want[0].Values[0]++
	require.ErrorContains(t, loadgen.SameResult(want, got), "not 1021")
	require.ErrorContains(t, loadgen.SameResult(nil, got), "1 series, not 0")
	_, err = loadgen.ParseResult([]byte(`{"isPartial": true}`))
	require.ErrorIs(t, err, loadgen.ErrPartial)
}
