package prom

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestOnlyWhatAQueryMustHoldCountsTowardItsLimit(t *testing.T) {
	const sparse, dense = "query_range?start=0&end=5000&step=500&query=", "query_range?start=0&end=5000&step=100&query="
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxSamples: 1000}))
	f.grid(4, 5000)
	for _, request := range []string{
		sparse + "sum(rate(m[20s]))",
		sparse + "quantile_over_time(0.5, m[20s])", // the engine holds the rows in the windows
		sparse + "timestamp(m)&lookback_delta=10s",
		dense + "sum(rate(m[100s]))", // the replica holds a series at a time
	} {
		status, body := f.ask(request)
		require.Equal(t, http.StatusOK, status, "%s: %s", request, body)
		require.Contains(t, body, "[5000,")
	}
	f.fails(dense+"quantile_over_time(0.5, m[100s])", http.StatusUnprocessableEntity, "limit of 1000 samples")
}
