package prom

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

func TestQueriesAreCountedAndSlowOnesLogged(t *testing.T) {
	var log bytes.Buffer
	ask := func(a *API, query string) {
		r := httptest.NewRequestWithContext(tenant.With(t.Context(), "a"), http.MethodGet, "/api/v1/query?query="+query, nil)
		a.ServeHTTP(httptest.NewRecorder(), r)
	}
	patient := newAPI(engine.Config{Log: slog.New(slog.NewTextHandler(&log, nil)), SlowAfter: time.Hour})
	ask(patient, "1")
	ask(patient, "2")
	ask(patient, "(")
	require.InDelta(t, 2, testutil.ToFloat64(patient.observer.requests.WithLabelValues("query", "200")), 0)
	require.InDelta(t, 1, testutil.ToFloat64(patient.observer.requests.WithLabelValues("query", "400")), 0)
	require.Empty(t, log.String())

	ask(newAPI(engine.Config{Log: slog.New(slog.NewTextHandler(&log, nil)), SlowAfter: time.Nanosecond}), "1%0A%2B1")
	require.Contains(t, log.String(), `msg="slow query" tenant=a call=query`)
	require.Contains(t, log.String(), `query="1\n+1"`)
	require.Equal(t, 1, strings.Count(log.String(), "\n"))
}
