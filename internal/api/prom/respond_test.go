package prom

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/jsonutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestFloatsAreWrittenAsPrometheusDoes(t *testing.T) {
	integers := rapid.Map(rapid.Int64(), func(n int64) float64 { return float64(n) })
	rapid.Check(t, func(t *rapid.T) {
		f := rapid.OneOf(rapid.Float64(), integers).Draw(t, "value")
		got, want := codec.BorrowStream(nil), codec.BorrowStream(nil)
		writeFloat(got, promql.FPoint{F: f})
		jsonutil.MarshalFloat(f, want)
		require.Equal(t, "[0,"+string(want.Buffer())+"]", string(got.Buffer()))
	})
}

func TestALargeMatrixIsEncodedWhole(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for pod := range 100 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprintf("%02d", pod)), make([]float64, 1000)...))
	}
	_, body := f.ask("query_range?query=x&start=0&end=59940&step=60")
	var answer struct{ Data struct{ Result model.Matrix } }
	require.NoError(t, json.Unmarshal([]byte(body), &answer))
	require.Len(t, answer.Data.Result, 100)
	for pod, s := range answer.Data.Result {
		require.Equal(t, fmt.Sprintf(`x{pod="%02d"}`, pod), s.Metric.String())
		require.Len(t, s.Values, 1000)
	}
}
