package api

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/ingest"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// usualRowBytes is about what a row takes of a compressed request.
const usualRowBytes = 16

// Admitter holds requests back while the cluster is overloaded.
type Admitter interface {
	// Admit waits until there is room for about so many rows, but not past the end of ctx, and with
	// mayWait false not at all. The caller gives admitted to Writer.Write, and then calls leave.
	Admit(ctx context.Context, tenant string, rows int, mayWait bool) (admitted context.Context, leave func(), err error)
}

// awaitTurn waits until the cluster has room for a request's rows. Waiting requests keep their bodies
// in memory, so they may take only half of the budget: those whose turn has come need the rest.
func (s *server) awaitTurn(q *request, rows int) error {
	if s.Admitter == nil {
		return nil
	}
	mayWait := s.memory.Held() < s.memory.Limit()/2
	admitted, leave, err := s.Admitter.Admit(senderContext(q.Context()), q.lease.tenant, rows, mayWait)
	if err != nil {
		return unavailable("%v", err)
	}
	q.turn = &turn{admitted, leave}
	return nil
}

// turn is a request's admission.
type turn struct {
	admitted context.Context //nolint:containedctx // the request's own, with its admission
	leave    func()
}

// writeContext returns the context in which to save the request's rows.
func (q *request) writeContext() context.Context {
	if q.turn == nil {
		return q.Context()
	}
	return q.turn.admitted
}

// endTurn gives up the request's admission, if it has one.
func (q *request) endTurn() {
	if q.turn != nil {
		q.turn.leave()
		q.turn = nil
	}
}

// insistOnTurn is awaitTurn for an import, which is slowed down and never refused.
func (s *server) insistOnTurn(q *request, rows int) error {
	const pause = 100 * time.Millisecond
	for s.awaitTurn(q, rows) != nil {
		if err := q.pause(pause); err != nil {
			return err
		}
	}
	return nil
}

// reserve is told of each step of parsing, and of the memory that it has taken.
func (q *request) reserve(bytes int64) error {
	if q.turn != nil {
		ingest.GiveWay(q.turn.admitted)
	}
	return q.lease.grow(bytes)
}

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
