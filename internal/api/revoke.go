package api

import (
	"context"
	"net/http"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// An import or an export may stay open for days, so a token is checked again while its request runs.

// checkRevoked returns a failure if a request that was let in would no longer be.
func (s *server) checkRevoked(r *http.Request) error {
	if s.Auth == nil {
		return nil
	}
	if grant, valid := s.Auth.Check(creds.TokenOf(r)); grant.Expired() {
		return fail(http.StatusUnauthorized, "the token has expired")
	} else if !valid {
		return fail(http.StatusUnauthorized, "the token has been revoked")
	}
	return nil
}

// untilRevoked returns r with a context that ends when its token is revoked. The caller must call done.
func (s *server) untilRevoked(r *http.Request) (_ *http.Request, done func()) {
	ctx, cancel := context.WithCancelCause(r.Context())
	// Most requests end before the timer fires, and so cost no goroutine.
	timer := time.AfterFunc(creds.ReloadEvery, func() {
		for ticks := time.Tick(creds.ReloadEvery); ctx.Err() == nil; {
			if err := s.checkRevoked(r); err != nil {
				cancel(err)
			}
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	})
	return r.WithContext(ctx), func() {
		timer.Stop()
		cancel(nil)
	}
}
