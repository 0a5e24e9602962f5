package main

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// returnTimeout is how long handlers have to return once their connections are closed.
const returnTimeout = 2 * time.Second

// countedHandler knows how many requests are running. Closing a server does not wait for them, and each is billed as it returns.
type countedHandler struct {
	http.Handler
	running atomic.Int64
}

func (h *countedHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.running.Add(1)
	defer h.running.Add(-1)
	h.Handler.ServeHTTP(w, r)
}

// awaitNone reports whether all have returned in time.
func (h *countedHandler) awaitNone(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	for h.running.Load() > 0 {
		if !sched.Sleep(ctx, sched.Real, 5*time.Millisecond) {
			return false
		}
	}
	return true
}
