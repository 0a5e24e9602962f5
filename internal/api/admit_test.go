package api_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
)

// admitter admits a tenant's request unless the function fails.
type admitter func(tenant string) error

func (a admitter) Admit(ctx context.Context, tenant string, _ int, _ bool) (context.Context, func(), error) {
	return ctx, func() {}, a(tenant)
}

// turnstile admits every request, and counts those that have not left.
type turnstile struct {
	inside  int
	mayWait bool
}

func (s *turnstile) Admit(ctx context.Context, _ string, _ int, mayWait bool) (context.Context, func(), error) {
	s.inside, s.mayWait = s.inside+1, mayWait
	return ctx, func() { s.inside-- }, nil
}

func TestARequestGivesUpItsTurnHoweverItEnds(t *testing.T) {
	gate := new(turnstile)
	f := newFront(api.Config{Admitter: gate})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusNoContent)
	require.True(t, gate.mayWait)
	requireReply(t, f.write([]byte("not a request")), http.StatusBadRequest)
	requireReply(t, f.post("/api/v1/import", []byte(upLine)), http.StatusNoContent)
	require.Zero(t, gate.inside)
}

func TestWaitingRequestsLeaveMemoryForThoseWhoseTurnHasCome(t *testing.T) {
	gate := &turnstile{mayWait: true}
	f := newFront(api.Config{Admitter: gate, WriteMemoryBytes: 256 << 10})
	f.write(make([]byte, 100<<10))
	require.False(t, gate.mayWait)
}

func TestHealthIsApartFromReadinessAndOverload(t *testing.T) {
	var deadlock error
	trouble := func() error { return errors.New("trouble") }
	f := newFront(api.Config{Ready: trouble, Overloaded: trouble, Healthy: func() error { return deadlock }})
	requireReply(t, f.do(http.MethodGet, "/-/healthy", nil), http.StatusOK)
	deadlock = errors.New("repair is deadlocked")
	requireReply(t, f.do(http.MethodGet, "/-/healthy", nil), http.StatusServiceUnavailable, "repair is deadlocked")
}
