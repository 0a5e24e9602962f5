package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// statusClientClosed is the conventional status of a request that its client gave up.
const statusClientClosed = 499

// Error is a failure with its HTTP status and its Prometheus errorType.
type Error struct {
	Status int
	Kind   string
	Err    error
}

func (e *Error) Error() string { return e.Err.Error() }

func (e *Error) Unwrap() error { return e.Err }

// timeoutError ends a query that ran for this long.
type timeoutError time.Duration

func (e timeoutError) Error() string {
	return fmt.Sprintf("the query timed out at its limit of %v", time.Duration(e))
}

// Failure explains why reading under ctx failed with err.
func (c *Call) Failure(ctx context.Context, err error) error {
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		return tooLarge(fmt.Sprintf("%d samples", c.limits.MaxSamples))
	}
	if _, refused := errors.AsType[*query.GapError](err); !refused && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func badQuery(err error) error {
	return &Error{http.StatusBadRequest, "bad_data", fmt.Errorf(`invalid parameter "query": %w`, err)}
}

// Classify returns how a failure is reported.
func Classify(err error) *Error {
	if known, ok := errors.AsType[*Error](err); ok {
		return known
	}
	if refusal, ok := errors.AsType[*query.GapError](err); ok {
		return &Error{http.StatusServiceUnavailable, "unavailable", refusal}
	}
	if _, ok := errors.AsType[*sched.MistakeError](err); ok {
		return &Error{http.StatusInternalServerError, "internal", err}
	}
	if _, ok := errors.AsType[timeoutError](err); ok || errors.Is(err, context.DeadlineExceeded) {
		return &Error{http.StatusServiceUnavailable, "timeout", err}
	}
	if errors.Is(err, context.Canceled) {
		return &Error{statusClientClosed, "canceled", err}
	}
	return &Error{http.StatusUnprocessableEntity, "execution", err}
}

// StatusOf returns the status of a call that has ended with err, which may be nil.
func StatusOf(err error) int {
	if err == nil {
		return http.StatusOK
	}
	return Classify(err).Status
}

// OverLimit reports whether a query failed because its tenant runs too many at once, or because it reached the tenant's timeout.
func OverLimit(err error) bool {
	_, timedOut := errors.AsType[timeoutError](err)
	return timedOut || Classify(err).Status == http.StatusTooManyRequests
}

// TooLarge reports whether a query failed because it has passed a limit on its size.
func TooLarge(err error) bool { return errors.Is(err, errTooLarge) }

// MayPass reports whether a query failed for want of rows, room or time, and so may work later.
func MayPass(err error) bool {
	return slices.Contains([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, statusClientClosed}, Classify(err).Status)
}
