package prom

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// statusClientClosed is the conventional status of a request that its client gave up.
const statusClientClosed = 499

// apiError is a failure with its HTTP status and its Prometheus errorType.
type apiError struct {
	status int
	kind   string
	err    error
}

func (e *apiError) Error() string { return e.err.Error() }
func (e *apiError) Unwrap() error { return e.err }

func badRequest(err error) error {
	if known, ok := errors.AsType[*apiError](err); ok && known.status == http.StatusTooManyRequests {
		return known
	}
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &apiError{http.StatusRequestEntityTooLarge, "bad_data", fmt.Errorf("the request exceeds the limit of %d bytes", tooLong.Limit)}
	}
	return &apiError{http.StatusBadRequest, "bad_data", err}
}

func badParam(name string, err error) error {
	return badRequest(fmt.Errorf("invalid parameter %q: %w", name, err))
}

// timeoutError ends a query that ran for this long.
type timeoutError time.Duration

func (e timeoutError) Error() string {
	return fmt.Sprintf("the query timed out at its limit of %v", time.Duration(e))
}

// failure explains why reading under ctx failed with err.
func (c *call) failure(ctx context.Context, err error) error {
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		return tooLarge(fmt.Sprintf("%d samples", c.limits.MaxSamples))
	}
	if _, refused := errors.AsType[*query.GapError](err); !refused && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func classify(err error) *apiError {
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	if refusal, ok := errors.AsType[*query.GapError](err); ok {
		return &apiError{http.StatusServiceUnavailable, "unavailable", refusal}
	}
	if _, ok := errors.AsType[*sched.MistakeError](err); ok {
		return &apiError{http.StatusInternalServerError, "internal", err}
	}
	if _, ok := errors.AsType[timeoutError](err); ok || errors.Is(err, context.DeadlineExceeded) {
		return &apiError{http.StatusServiceUnavailable, "timeout", err}
	}
	if errors.Is(err, context.Canceled) {
		return &apiError{statusClientClosed, "canceled", err}
	}
	return &apiError{http.StatusUnprocessableEntity, "execution", err}
}

func respondError(w http.ResponseWriter, err error) {
	failure := classify(err)
	w.Header().Set("Content-Type", "application/json")
	if failure.kind == "unavailable" {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(failure.status)
	_ = json.NewEncoder(w).Encode(struct { // fails only if the client has gone
		Status    string `json:"status"`
		ErrorType string `json:"errorType"`
		Error     string `json:"error"`
	}{"error", failure.kind, failure.Error()})
}
