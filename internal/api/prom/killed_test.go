package prom

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/inflight"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestACallThatIsKilledBeforeItsFirstByteSaysSo(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	for _, call := range []string{"query?query=up&time=0", "series?match[]=up", "labels?start=0", "export?match[]=up"} {
		ctx, kill := context.WithCancelCause(tenant.With(t.Context(), "t"))
		kill(inflight.ErrKilled)
		reply := httptest.NewRecorder()
		f.api.ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/"+call, nil))
		require.Equal(t, http.StatusUnprocessableEntity, reply.Code, call)
		require.Contains(t, reply.Body.String(), inflight.ErrKilled.Error(), call)
	}
}
