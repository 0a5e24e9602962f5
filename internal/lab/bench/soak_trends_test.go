package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyGrowthAfterTheRetentionIsAMiss(t *testing.T) {
	var ts trends
	for day := range 90 {
		ts.add("filled", float64(day), float64(min(day, 30)))
		ts.add("leaking", float64(day), float64(100+day))
		if ts.add("spiky", float64(day), 10); day == 88 {
			ts.add("spiky", float64(day), 1000)
		}
	}
	var r Report
	ts.judge(&r, 33)
	require.Len(t, r.Misses, 1)
	require.Contains(t, r.Misses[0], "leaking_growth")
}
