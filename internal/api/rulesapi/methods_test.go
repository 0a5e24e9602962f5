package rulesapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Mimir takes Alertmanager's configuration in a POST to /api/v1/alerts.
func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	found := routetest.Walk(t, New(nil, nil, pace.NewShares(sched.Real, 1)))
	require.Equal(t, routetest.Found{GetAndPost: []string{Prefix + "/{namespace}"}}, found)
}
