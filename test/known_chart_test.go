package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// A Service has the pods whose readiness probe passes. Without Kubernetes, this can only read the chart.
func TestKnownTheChartsServiceHasEveryServingNode(t *testing.T) {
	known.Fails(t, "service-follows-readiness", "no probe asks whether", func(t *testing.T) {
		pod, err := os.ReadFile("../deploy/helm/templates/_process.tpl")
		require.NoError(t, err)
		require.Regexp(t, `readinessProbe:\n.*/-/serving`, string(pod), "no probe asks whether a node is serving")
	})
}
