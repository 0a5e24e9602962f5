package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/api"
)

// pausedBody times out, and ends its request's context, as the server does.
type pausedBody struct{ end context.CancelFunc }

func (b pausedBody) Read([]byte) (int, error) {
	b.end()
	return 0, os.ErrDeadlineExceeded
}

func TestAnImportThatPausesIsToldOfTheLimit(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	w := httptest.NewRecorder()
	f := newFront(api.Config{Admitter: admitter(func(string) error { return ctx.Err() })})
	f.handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/import", pausedBody{end}))
	requireReply(t, w, http.StatusServiceUnavailable, "within the limit of 30s")
}
