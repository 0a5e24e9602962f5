package pushdown

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestALongEvaluationEndsWithItsCaller(t *testing.T) {
	const count = 10_000
	var samples rows.Samples
	for i := range int64(count) {
		samples.Append(i, math.Float64bits(float64(i%2)), "")
	}
	for _, function := range []string{"stddev_over_time", "rate"} {
		table := NewAccumulator(&Plan{Start: count, Step: 1, Steps: count, Window: 2 * count, Func: function})
		evaluator := table.NewEvaluator(func(int64) error { return context.Canceled })
		require.ErrorIs(t, evaluator.Add(rowstest.Labels("x"), &samples), context.Canceled, function)
		require.Less(t, table.Groups()[0].computed(), count/100)
	}
}

func (g *Group) computed() (steps int) {
	for _, a := range g.Aggregates {
		steps += int(a.Count)
	}
	return steps
}
