package prom

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/jsonutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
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
