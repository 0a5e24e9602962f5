package jsonl_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
)

func TestALineAsVmctlSpellsIt(t *testing.T) {
	line, err := jsonl.Parse([]byte(`{"metric":{"le":"+Inf","x":"\"NaN\x01"},"timestamps":[1,2,3,4],"values":[NaN,+Inf,-Inf,1e+21]}`))
	require.NoError(t, err)
	require.Equal(t, []string{"+Inf", "\"NaN\x01"}, []string{line.Labels[0].Value, line.Labels[1].Value})
	bits := math.Float64bits
	require.Equal(t, []uint64{value.StaleNaN, bits(math.Inf(1)), bits(math.Inf(-1)), bits(1e21)}, line.Values)

	_, err = jsonl.Parse([]byte(`{"metric":{"x":"\xff"},"timestamps":[1],"values":[NaN]}`))
	require.Error(t, err)
}
