package api_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
)

func TestARowThatMayNotBeTooNewIsRetriedWhileTheTimeIsInDoubt(t *testing.T) {
	const later = now + 3_600_000
	f := newFront(api.Config{})
	f.timeDoubt = errors.New("the time is in doubt")
	requireReply(t, f.write(v1(t, one(now, "first"), one(later, "last"))), http.StatusServiceUnavailable, "in doubt")
	line := fmt.Appendf(nil, `{"metric":{"__name__":"m"},"values":[1],"timestamps":[%d]}`, later)
	requireReply(t, f.post("/api/v1/import", line), http.StatusServiceUnavailable, "in doubt")
	point := fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"m","gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":1}]}}]}]}]}`, later*1_000_000)
	requireReply(t, f.post("/otlp/v1/metrics", point, "Content-Type", "application/json"), http.StatusServiceUnavailable, "in doubt")
	require.Empty(t, f.saved)

	requireReply(t, f.write(v1(t, one(now, "m"))), http.StatusNoContent)
}
