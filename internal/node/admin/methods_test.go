package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	require.Equal(t, routetest.Found{GetAndPost: []string{adminapi.Prefix + "tenants/limits"}}, routetest.Walk(t, Routes()))
}
