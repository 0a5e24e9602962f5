package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownPointsThatNameAJobAreNotThatService(t *testing.T) {
	known.Fails(t, "otlp-job-attribute-merges", `two sources share a series`, func(t *testing.T) {
		service, other, f := pmetric.NewMetrics(), pmetric.NewMetrics(), newFront(api.Config{})
		addGauge(newScope(service, "service.name", "shop"), "calls")
		addGauge(newScope(other), "calls", "job", "shop")
		f.postOTLP(t, service)
		f.postOTLP(t, other)
		require.NotEqual(t, f.saved[0].Labels, f.saved[1].Labels, "two sources share a series")
	})
}
