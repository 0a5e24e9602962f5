package api

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// checkSender fails if the request's client has hung up. The server notices that by itself only after the body's end.
func (q *request) checkSender() error {
	if senderContext(q.Context()).Err() != nil {
		return unavailable("the sender has closed its connection")
	}
	return nil
}

// pause waits for a short time, and then fails if the request's client has hung up.
func (q *request) pause(d time.Duration) error {
	sched.Sleep(q.Context(), sched.Real, d)
	return q.checkSender()
}

// senderContext returns a request's context, or one that has ended if its client has hung up.
func senderContext(ctx context.Context) context.Context {
	if hangup.Check(ctx) == nil {
		return ctx
	}
	ended, end := context.WithCancel(ctx)
	end()
	return ended
}
