package prom_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
)

// A read takes its parameters by POST too. A call that is always empty has none to take.
func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	var reads []string
	for _, path := range prom.Paths() {
		reads = append(reads, "/api/v1/"+path)
	}
	require.Equal(t, routetest.Found{GetAndPost: reads}, routetest.Walk(t, prom.New(nil, "", nil)))
}
